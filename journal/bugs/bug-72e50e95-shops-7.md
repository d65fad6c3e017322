# An order that was told as rejected was paid after a failover or a restore

- **Found by** a model that tested the clients and connectors, and wrote none of them. Another showed it with `pg_restore --clean`, as tills-5.
- **How it showed:** The promoted standby was asynchronous, and had the order as pending. A dump from before the rejection did the same.
- **Cause:** A rejection leaves nothing on the chain, so no wallet can notice that it was lost.
- **Fix:** An order records its server, its table and its timeline. If one has changed and it is unsigned, it is paid only when it is sent again. See [the design](../replicas-after-a-restore.md).
- **Test:** `TestARejectionThatAnAsynchronousStandbyLacksIsNotPaid`, `TestAnOrderThatWasRejectedAfterABackupIsNotPaidByTheRestore` and `TestAnOrderInDoubtIsPaidIfItsCallerStillWaits`.
- **Cost:** After a planned move or a synchronous failover too, an unsigned order that nobody waits for stays pending until it is sent again.
- **The timeline was at first left out if the server had a synchronous standby.** That passed a restore to a point in time, and the promotion of a standby that had fallen behind. `TestARejectionIsNotPaidByAStandbyThatWasNoLongerSynchronous` shows the second.
