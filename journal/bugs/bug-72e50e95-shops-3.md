# A replica that started before a dump was loaded credited every deposit again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Deposits of 307 were credited as 607. `psql` printed errors, and exited with 0.
- **Cause:** The replica made the tables and a cursor at 0. The dump's accounts and cursors then failed on their keys, while the service's credits loaded.
- **Fix:** A new cursor credits no old deposit until a person allows it. Rows of a dump that was loaded over new tables stop `Open` and `Receive`. See [the design](../replicas-after-a-restore.md).
- **Test:** `TestADumpThatIsLoadedOverNewTablesIsNotCreditedAgain`, `TestAReplicaThatStartsBeforeADumpIsLoadedCreditsNothingMeanwhile` and `TestANewCursorCreditsOldDepositsOnlyWhenAPersonAllowsIt`.
- **Cost:** The dump must be loaded again. A first `Receive` of an old history takes one statement of SQL.
