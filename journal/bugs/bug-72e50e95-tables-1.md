# A copied database passes for the original

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** If a copy made by `CREATE DATABASE … TEMPLATE` is put back, replicas can pay a rejected order and credit a skipped deposit. It was seen once, with no control.
- **Cause,** by reading: `quillway_origin` lacks the database's oid.
- **Fix:** Deposits follow [a plan](../receiving-plans.md). An order's stamp now ends with the database's oid, so that earlier stamps are still believed.
- **Test:** `TestAfterAnyRestore…/template`, `TestACopyOfTheDatabasePaysNoRejectedOrder`.
