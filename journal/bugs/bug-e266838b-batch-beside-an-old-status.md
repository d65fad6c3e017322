# One old transfer in a batch had the new ones refused

**Found by** giving a test of rule version 3 a twin on version 4.

**How it showed.** A gateway lacked the base block of a mark. A batch held a transfer whose status that mark had raised, and one that had just been confirmed. Both were refused with `behind`. Under version 3 only the first was.

**Cause.** `awaitMarkedStatuses` waited once for the heights of the whole batch, and gave that one verdict to every transfer.

**Fix.** It still waits once. If that fails, each transfer is judged by its own block, with no further wait.

**Test.** `TestOnlyATransferThatSignersShowToBeFinalIsRefusedWhenItIsSentAgain`, under both rules.
