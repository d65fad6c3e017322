# Open: an old dump over new tables leaves them unusable

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** `pg_restore --clean` of an earlier release's dump over today's tables prints errors, and leaves them unusable. It was seen once, with no control.
- **Cause,** by reading: The dump does not know of the later objects, so it cannot drop them.
- **Fix:** None has been tried.
- **Test:** None.
