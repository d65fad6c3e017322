# Open: `quillway status` reports an outage while payments work

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it shows:** Gateways and most signers have lost the base node, and it says that too few signers vouch.
- **Cause,** by reading: `findOutage` takes any stale status for that. The fix of chain-3 added another reason for one.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=statuses-5`.
