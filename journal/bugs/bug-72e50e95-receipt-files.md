# Three faults of `receipt` and `verify`

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** `receipt` wrote over the receipt of a transfer whose id began alike. It exited with 1 when a `--wait` ran out. `verify` called a good receipt "NOT valid" if it had a byte-order mark, was UTF-16, or was hex in wrapped lines.
- **Cause:** The default name has only eight digits, a timeout was passed on like any error, and text that was not plain hex was read as binary.
- **Fix:** If that name has another transfer's receipt, the whole id is used. A wait that runs out exits with 2. `verify` reads those forms.
- **Test:** `TestAReceiptReplacesNoOtherWhoseIDBeginsAlike`, `TestAWaitForAReceiptThatRunsOutIsUndecided` and `TestNoFalseFieldCanStandBesideAReceiptsTrueOnes`.
- **Cost:** None.
