# Open: `Incoming` waits in silence with another network's cursor

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** After a refounding it gives no deposit and no error until the new chain is as long as the old.
- **Cause,** by reading: A cursor names no chain, and one beyond the tip is waited for.
- **Fix:** None has been tried.
- **Test:** `TestACursorOfALongerChainIsRefused` is expected to fail.
