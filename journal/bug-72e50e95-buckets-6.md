# Open: a keeper that is rebuilt after a hole with no heads refuses later receipts

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it shows:** It is ready, but calls receipts of blocks far above the hole declared lost. The other keeper gives them.
- **Cause,** by reading: A receipt's settlement has a path from its block to the anchored header, which needs the peaks of the history before that block. The footing has only those at the gateway's own first head, and a larger peak hides the smaller ones under it.
- **Fix:** None has been tried. The gateway should get the lowest peaks that any peer knows, check them against a header, and keep them in its note. Only to borrow each path would fail once every keeper had been rebuilt.
- **Test:** `make open-bugs BUG=buckets-6`.
