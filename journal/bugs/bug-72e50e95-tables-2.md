# A failover that lost nothing stops `Receive`

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** If a synchronous standby was added after the last credit, a failover stops `Receive` though it lost nothing. It was seen once, with no control.
- **Cause,** by reading: Since 9f616746 a cursor's stamp keeps the setting of its last write. That commit stays, since it prevents a loss.
- **Fix:** Cursors have no stamps now: [receiving follows a plan](../receiving-plans.md).
- **Test:** `TestAfterAnyRestore…/standby`.
