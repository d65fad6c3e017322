# A gateway that was resumed from a snapshot with its memory took back what it had shown

This bug is open.

**How it showed.** A check from outside put a gateway back to an earlier moment, with its memory and clocks. With no token, `/v1/status` then gave height 23 after 52, and a final height of 0 after 17.
A transfer that had been `final` was `anchored`. Balances and `not_found` were right, and so was every read with a token.

**Cause.** Nothing inside such a machine shows that it has gone back. Balances [wait for the signers](bug-gateway-paused-machine.md), but the status does not, nor does a look-up that finds its transfer.

**The attempt.** Both were made to wait for the signers too. In two runs of that check the height no longer fell, but the final height still did, for 3 and 4.5 s.
Signers vouch for blocks, and not for the base chain. So each such read would also have to wait for a new answer from the base node. The attempt also put a round trip before every receipt
that a payment asks for, and before every look at a gateway's health. It was left out.

**What cannot be fixed.** If over 30% of the weight is resumed with the gateway and cut off from the rest, they all see just what they saw at the snapshot. The check then got balances that were 18 s old,
and `not_found` for a confirmed transfer, for the whole cut. [The guide](../docs/operating.md) now forbids resuming memory.

**Test.** `TestAGatewayThatIsResumedFromASnapshotTakesBackNothingThatItShowed` is expected to fail.
