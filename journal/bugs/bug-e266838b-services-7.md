# After a restore a paid order was told rejected

services-7. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** A hold took the ref of a paid payment that the backup lacked. The payment was sent again, and was refused as a reuse.

**Cause.** A row kept the wrong terms if the kinds differed, and a caller was refused by a row that was still pending.

**Fix.** A paid row takes its transfer's terms, whatever the kind. Under rule version 4 an order with other terms waits until the row is decided, so it is `pending` while no replica pays. The upgrade has rows that were so rejected settled again.

**Test.** `TestAPaidOrderIsConfirmedThoughARestoreHasLetAnotherHaveItsRow`.
