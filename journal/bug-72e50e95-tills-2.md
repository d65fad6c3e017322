# Open: a renamed payout pays a row that was made a note

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** The run says that the row is not paid, sends it, and exits with 0.
- **Cause,** by reading: `Dropped` sees only the rows of the payout's own name.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-2`.
