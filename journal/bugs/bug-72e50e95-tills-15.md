# A restore of data alone paid an order that was rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** After `TRUNCATE` and `pg_restore --data-only`, replicas paid the order unasked.
- **Cause:** A restore was noticed by the table's oid, which stays the same.
- **Fix:** [Each order names the transaction that wrote it](../replicas-after-a-restore.md#telling-a-copy-from-the-original). A loaded row has another.
- **Test:** `TestAnOrderThatIsLoadedIntoItsOwnTableIsNotPaidByTheRestore`, `TestUpkeepAndACrashPutNoOrderInDoubt`.
- **Cost:** The tables have version 3. Each read of a pending order probes an index once more. An unsigned order whose row is changed by hand must be sent again.
