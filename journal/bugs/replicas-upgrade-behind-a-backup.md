# An upgrade of the tables waited for a backup, and stopped all replicas

- **How it showed:** A new replica started during `pg_dump`. The running ones paid nothing until the dump ended, and nothing said why.
- **Cause:** The upgrade asked for exclusive locks with no time limit, and every later statement queued behind that request. `Schema` did so at each run, even with nothing to upgrade.
- **Rejected:** a short `lock_timeout` and a pause. A replica that restarts in a loop would still stall the others for a large share of the time.
- **Fix:** The upgrade watches `pg_locks` until the present holders have let go, and only then asks, for 2 s. After 10 s it fails, and names the process. Tables that are up to date are not locked so.
- **Tests:** `TestAnUpgradeThatWaitsForABackupHoldsNoReplicaUpAndNamesIt`, `TestTheSchemaRunsAgainBesideABackup`. The test of a deadlock with an old replica now begins that replica's transaction while the upgrade watches, since the upgrade no longer asks while an earlier one is open.
