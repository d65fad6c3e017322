# The upgrade from version 5 waited without limit, and stopped the running replicas

queues-3. Found by a model that tested the fixes to e266838b and wrote none of the code. It was never released.

**How it showed.** A transaction that had written `quillway_orders` stayed open. A new replica waited in silence, and the old ones' writes queued behind it.

**Cause.** upgrade.sql returned before its careful locking if the tables were of version 5. Then `CREATE INDEX` asked for its lock with no limit.

**Fix.** Every run takes its locks by the one loop, which gives up after 10 s. From version 5 on it asks only for `SHARE`, on the three tables that have indexes to make, so a backup is not in its way.

**Test.** `TestAnUpgradeOfVersion5ThatWaitsForAWriterHoldsNoReplicaUpAndNamesIt`.
