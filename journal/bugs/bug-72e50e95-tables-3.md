# A failover loses a `Skip` unnoticed

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** If `synchronous_standby_names` is cleared, a failover that then loses a `Skip` can credit what was skipped. It was seen once, with no control.
- **Cause,** by reading: A cursor's stamp keeps the setting of its last write.
- **Fix:** Skips are in [a plan](../receiving-plans.md), which no failover loses.
- **Test:** `TestAfterAnyRestore…/standby`.
