# A gateway could hold a payout for hours

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A gateway confirmed one transfer in each wait. A hundred transfers took 400 s, and the honest gateway was never asked.

**Cause.** A sender stays at a gateway that has lately proven any one of its transfers.

**Fix.** In Go and TypeScript, a call stays at one gateway for a minute at most.

**Test.** `TestAGatewayThatConfirmsOneTransferAtATimeKeepsASenderForAMinute`, and its twin in TypeScript.

**Cost.** An honest payout that takes over a minute moves too, and sends its open transfers once more.
