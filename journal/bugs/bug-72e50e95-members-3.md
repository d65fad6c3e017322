# A paused gateway gave an old status

- **Found by** a model that tested the signers and gateways, and wrote none of them.
- **How it shows:** For under a second, a gateway that was paused and cut off can say `anchored` after another has said `final`. It was seen twice, and not without its trigger.
- **Cause,** by reading: `tokenCounts` probably goes by the state from before the pause.
- **Fix:** A token also stops counting at a gateway that sees the anchor of a block of which no signer has told it. That needs no wait to learn that it is cut off. Until the gateway has read the anchor it cannot know, and a token that is older than the `final` still gets the lower status, as D81 assumes.
- **Test:** `TestAGatewayThatHasJustWokenGivesNoLowerStatusForItsOwnToken`, under both rules. It stages that cause, with a stand-in for the node. The scene was not played again on real processes.

**Rule version 4 had closed only a part:** the test failed there too, once it was given a twin. [Statuses now come from the signed chain](../signed-status.md). With no token the gateway must first ask a quorum, and with the token of the `final` it must have that block. The drill `statuses` has that scene.
