# Open: a gateway says `anchored` after a reorg

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it shows:** It lost the base node one block before half of the signers did.
- **Cause,** by reading: `progress` ranks the anchored height and the base height apart.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=statuses-6`.
