# Fast clocks and short deadlines slowed the chain to a block in each lap

**Found by** reasoning, as [deadlines](../deadlines.md) were designed.

**How it showed.** With 35% of the weight an hour fast and 30% away, the fast signers refused every block that had a short payment. Every other payment then waited for a lap of failed turns.

**The cause.** A producer left such payments out only after that lap, and forgot it at the next block.

**The fix.** It works out from the signers' clocks whether the quorum needs fast ones that too few can correct, and then leaves those payments out at once. Liars can bring that about only where they could refuse the block anyway. We did not have it remember the lap: any outage would then have cost short payments wherever half of the clocks are fast.

**What is left.** Those payments expire, and their gateways may complain meanwhile. The fast signers cannot give way, since 35% may be liars and one wrong clock. This was tested on the rules alone.

**The test:** `TestAProducerLosesNoTurnToFastSignersThatTooFewCanCorrect`.
