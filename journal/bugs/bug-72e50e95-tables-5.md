# Open: a devnet vouches for a wrong clock

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** `notify add` lets a local devnet vouch for the clock that they share. If it is fast, a new holder's deposit gets the old ref. It was seen once, with no control.
- **Cause,** by reading: The command asks a local devnet for the time if no network is named.
- **Fix:** None has been tried.
- **Test:** None.
