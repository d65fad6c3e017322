# A gateway that stopped left the proofs out of its last replies

**ledgered-10. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Just after a restart, over 100 of 120 waits that a stop ended said `confirmed` and had no receipt.

**Cause.** `Gateway.Run` closed the index as it ended the waits, before they had been answered.

**Fix.** It keeps the index open until the server has given its last replies.

**Tests.** `TestTheLastRepliesOfAGatewayThatStopsStillHaveTheirProofs`.
