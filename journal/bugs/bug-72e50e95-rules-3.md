# One signer with a slow clock stopped the chain while another was down

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** Of four signers, one was 25 s slow and one was stopped. No block came in 100 s.

**Cause.** The slow signer judged each date by its own clock alone, and the quorum needed it.

**Fix.** It now asks the others for their clocks, and accepts a date that 40% of the weight would. See [the design](../dating-by-the-signers.md), which has the costs.

**Test.** `TestBlocksGoOnThoughTheQuorumNeedsASignerWithAWrongClock`, in internal/lab/sim.
