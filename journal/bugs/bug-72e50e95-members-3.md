# Open below rule version 4: a paused gateway gives an old status

- **Found by** a model that tested the signers and gateways, and wrote none of them.
- **How it shows:** For under a second, a gateway that was paused and cut off can say `anchored` after another has said `final`. It was seen twice, and not without its trigger.
- **Cause,** by reading: `tokenCounts` probably goes by the state from before the pause.
- **Fix:** None has been tried.
- **Test:** `TestAGatewayThatHasJustWokenGivesNoLowerStatusForItsOwnToken` is expected to fail. It stages that cause, with a stand-in for the node.

**Closed under rule version 4.** [Statuses now come from the signed chain](../signed-status.md). With no token the gateway must first ask a quorum, and with the token of the `final` it must have that block. The drill `statuses` has that scene.
