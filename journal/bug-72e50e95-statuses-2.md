# Open: slow clocks stop the chain while a quarter needs snapshots

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it shows:** With three of eight signers slow, and two connected with empty disks, no block came in 90 s.
- **Cause,** by reading: A node drops `Clock` messages while it needs a snapshot.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=statuses-2`.
