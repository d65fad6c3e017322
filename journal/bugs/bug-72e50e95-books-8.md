# A deleted row was paid once its file had its former name back

- **Found by** a model that tested the fixes of payouts, and wrote none of them.
- **How it showed:** A copy added a wrong row, and timed out. The mended file, under the first name, sent that row.
- **Cause:** The fix of [tills-2](bug-72e50e95-tills-2.md) knew a copy by a ref that only another payout had, and here both had it.
- **Fix:** A ref in any other payout's roster marks a copy.
- **Test:** `droppedUnderAFormerName`, in `TestAFirmsCommands`.
- **Cost:** A file with refs reads the account's rosters.
