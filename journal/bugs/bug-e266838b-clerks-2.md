# After a restore, the unfreeze behind a rejected rekey was confirmed

clerks-2. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** The database was lost between the rekey's rejection and the unfreeze's close. The caller sent again only what was pending.

**Cause.** The bar was a column, and the rejection was told before the chain had the closes.

**Fix.** A rekey is told as pending while an order that it bars is. That covers a refounding too, which keeps the rekey's row. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestARekeysRejectionIsToldOnlyOnceTheOrdersThatItBarsAreClosed`.
