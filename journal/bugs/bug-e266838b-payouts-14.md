# Two joined payouts did not stop if another machine had paid the first

- **Found by** a model that tested e266838b and wrote none of the code (payouts-14).
- **How it showed:** The second payout's rows were paid again, by the machine that had paid them.
- **Cause:** Any row that was learnt from the book switched the check off.
- **Fix:** The check runs, and [a person says](../knowing-less.md) whether the row was in the other machine's file.
- **Test:** `TestAPayoutThatAnotherMachineBeganIsNotJoinedUnasked`.
