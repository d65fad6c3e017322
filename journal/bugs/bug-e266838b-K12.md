# A payout that was cancelled on another machine went on with its pending rows

- **Found by** a model that tested e266838b and wrote none of the code (K12).
- **How it showed:** `cancel --ref` on a machine with no record closed only the name, and the paying machine's next run sent its signed rows again.
- **Cause:** The name's close was looked for only if a row was unsigned.
- **Fix:** A run that finds its name closed closes its pending rows, and looks again between rounds. `cancel` always says that it has not stopped another machine's rows. **Still open:** a row that a gateway holds is paid. Only a rule of the ledger could tie a row to its payout's name.
- **Test:** `TestAPayoutThatAnotherMachineHasCancelledSendsNoPendingRowAgain`.
