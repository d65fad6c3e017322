# A bucket that could not be read passed for an empty one

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** A gateway's tip was made while its bucket was not mounted. Another operator then wrote old balances, with no `--give-up-after`.
- **Cause:** The failure was only logged, on a machine that the other operator never saw.
- **Fix:** The tip records it, and `write` refuses. The exception is when the signers that are lost have under 70% of the weight, and no survivor knows of a later block. No bucket can then have one.
- **Test:** `TestABucketThatCannotBeReadIsNotTakenForEmpty`.
- **Cost:** If a bucket and 70% of the weight are both gone for good, `write` needs `--give-up-after`, even if nothing was lost.
