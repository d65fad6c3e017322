# The audit passed a chain that had forked

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway showed a second certificate for one height at `/v1/evidence`, and the audit said `one_certificate ok`.

**Cause.** It ignored evidence of the kind `rival`.

**Fix.** It judges a rival's certificate by the set of that height, as it does one in an anchor. Above the gateways' chains it compares rivals with each other, and with a lone one it cannot finish, and exits with 1. At first it only named that one as unchecked, and so still passed a fork that had halted every gateway.

**Test.** `TestEachBrokenPromiseIsFound`, with its two cases "among the evidence"; `TestWhatIsAllowedIsNotAViolation`; `TestACertifiedRivalAboveTheChainsThatAreShownIsNoPass`.

**Cost.** None.
