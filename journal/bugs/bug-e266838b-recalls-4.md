# On a private network a confirmed order failed its signers' `cancel --all`

recalls-4 was found by a model that tested the fixes to e266838b and wrote none of the code. An officer, and a seizer after an unfreeze, were told that a confirmed order could still be confirmed.

**Cause.** The check could not read the sender's account.

**Fix.** It reads with the order's own policy, and `order submit` records a proven end beside the wallet's copy. See [the design](../what-cancel-means.md).

**Test.** `TestOnAPrivateNetworkAConfirmedOrderFailsNoCosignersCancel` and `TestAnOrderThatHasEndedFailsNoCosignersCancel`.
