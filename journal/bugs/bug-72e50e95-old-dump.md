# An old dump over new tables leaves them unusable

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** `pg_restore --clean` of an earlier release's dump over today's tables prints errors, and leaves them unusable. It was seen once, with no control.
- **Cause,** by reading: The dump does not know of the later objects, so it cannot drop them.
- **Fix:** No function takes or returns a table's row type now, so none keeps a table from being dropped. The version is read from the tables too, since a dump of version 1 leaves today's functions behind. The upgrade drops outdated functions by their oids, as their names may then be ambiguous.
- **Test:** `TestADumpOfAnyEarlierVersionReplacesTodaysTables`.
