# Open: a restore from before `Skip` credits what was skipped

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** Deposits of 5,108 were credited as 10,108.
- **Cause,** by reading: Only a missing cursor is guarded, and this one had begun.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-16`.
