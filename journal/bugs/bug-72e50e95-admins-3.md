# The last balances did not ask for an announced newcomer

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** A gateway joined in a block that no survivor had, and confirmed a payment. Both tools left that out.

**Cause.** They ignored notices.

**Fix.** A node that a notice announces counts as a member.

**Test.** `TestANodeThatANoticeAnnouncesMustBeHeardOrLost`.

**Cost.** While a signer is announced, only the disks give the balances.
