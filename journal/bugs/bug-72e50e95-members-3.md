# Open: a paused gateway gives an old status

- **Found by** a model that tested the signers and gateways, and wrote none of them.
- **How it shows:** For under a second, a gateway that was paused and cut off can say `anchored` after another has said `final`. It was seen twice, and not without its trigger.
- **Cause,** by reading: `tokenCounts` probably goes by the state from before the pause.
- **Fix:** None has been tried.
- **Test:** None.
