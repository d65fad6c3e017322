# A producer that was once misdated kept its dates behind by a whole later outage

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** A producer's clock was 10 s fast for one block. After a later outage of 35 s it led again, and every block was dated 35 s ago. Wallets refused its proofs.

**Cause.** A producer whose last turn had ended as `invalid` dated each block from its parent, with no clock. So an outage was never made up for.

**Fix.** That mode is gone. Each date comes from the signers' clocks. See [the design](../dating-by-the-signers.md), which has the costs.

**Test.** `TestAProducerThatWasOnceMisdatedMakesUpForALaterOutage`, in internal/lab/sim.
