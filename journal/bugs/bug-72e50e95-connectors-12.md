# A ref that is not ASCII was paid twice in a WIN1252 database

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** `café 7` went to a Go and a TypeScript replica, and the shop gained 20 in place of 10.
- **Cause:** pgx names no encoding for its connection, and node-postgres names UTF8, so one ref made two rows.
- **Fix:** Refs, names and reasons are bytes. The upgrade keeps both readings of an old row. See [the design](../replicas-check-the-database.md).
- **Test:** `TestBothLanguagesMeanTheSameByARefOrANameInAnyEncoding` and `TestAnUpgradeKeepsARefPaidWhicheverLanguageSpeltIt`.
- **Cost:** The upgrade rewrites three tables under a lock.
