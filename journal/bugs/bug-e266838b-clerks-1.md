# A rekey that was rejected for a reused ref barred nothing

clerks-1. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** One call had a rekey under a used ref, and an unfreeze. The unfreeze was confirmed, and the stolen key spent.

**Cause.** Such a rekey gets no row, and only a row that was settled as rejected barred others.

**Fix.** Placing bars too. So does a row that is settled with other terms, and a rekey that the database refuses keeps its followers out. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestNoOrderOutlivesTheRekeyBeforeItHoweverThatFails`, `TestAnOrderIsNotPlacedWithoutTheRekeyBeforeIt`.
