# Open: a paid row is told as not paid

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** It was made a note after it had been confirmed.
- **Cause,** by reading: The search for dropped rows skips used nonces.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-17`.
