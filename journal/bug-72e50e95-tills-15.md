# Open: a restore of data alone pays an order that was rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** After `TRUNCATE` and `pg_restore --data-only`, replicas pay it unasked.
- **Cause,** by reading: The table's oid, by which a restore is noticed, stays the same.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-15`.
