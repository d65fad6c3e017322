# Open: the `cancel` that a payout advises is refused

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** It works only for the first pending row.
- **Cause,** by reading: Earlier nonces are still open.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-1`.
