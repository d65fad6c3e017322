# Restored files of PostgreSQL paid an order that had been rejected

- **Id:** B8, a known issue of e266838b below rule version 4. Found by a model that tested the connectors, and wrote none of the code.
- **How it showed:** The files were copied while an order waited. It was rejected, the copy was put back, and the replicas paid it.
- **Cause:** An order's stamp named the cluster, the timeline, the database and the table. Restored files keep all four.
- **Fix:** The stamp also names the server's start, as it already did on servers that hide their log. It is one expression in the schema, which both languages run. [The earlier objection](../replicas-after-a-restore.md#what-is-left) was about cursors, which no longer use stamps.
- **Test:** `TestRestoredFilesPayNoRejectedOrderThoughNobodyTellsOfTheRestore`.
- **Cost:** Below version 4, an order that is unsigned when the server restarts is paid only once it is sent again. A `Send` that still waits does that itself, and a caller who got `pending` is told to. Version 4 uses no stamps. `TestUpkeepAndACrashPutNoOrderInDoubt` demanded the opposite of a crash, so it now runs under version 4. Below that, `TestBelowVersionFourUpkeepPutsNoOrderInDoubt` and `TestBelowVersionFourAnOrderWhoseCallerWaitsThroughACrashIsPaid` take its place.
- **Open:** A stamp of an earlier release has no start, and is believed. Otherwise the upgrade itself would hold back every waiting order. So a backup of those tables still needs the guide's statement: `TestRestoredFilesOfAnEarlierReleasePayNoRejectedOrder` is expected to fail. A snapshot of the server's memory keeps its start too.
