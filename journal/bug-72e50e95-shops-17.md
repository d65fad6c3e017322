# Open: two payouts that are joined in one file pay one again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** The file has the name of one, and the other's rows are paid a second time.
- **Cause,** by reading: A given name turns off the comparison with other payouts.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=shops-17`.
