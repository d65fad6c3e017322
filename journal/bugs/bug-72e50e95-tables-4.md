# Two upgrades look like a restore

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** Upgrading the replicas' tables twice, with no deposit between, can stop `Receive` as a restore does. It was seen once, with no control.
- **Cause,** by reading: The first upgrade gives a row and its key one `xmin`, which 9f616746 takes for a restore. That commit stays, since it prevents a loss.
- **Fix:** Cursors have no stamps now: [receiving follows a plan](../receiving-plans.md).
- **Test:** `TestABackupOfVersion1Waits…` upgrades twice.
