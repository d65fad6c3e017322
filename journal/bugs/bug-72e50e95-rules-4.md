# A sole producer with a fast clock dated its blocks ever further behind

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** The only producer was 10 s fast. Its dates lost 2 s at each election, until no wallet could pay.

**Cause.** After each refusal it dated blocks from their parents, so the errors added up.

**Fix.** The refusal now brings it the signers' clocks, and it dates by those. See [the design](../dating-by-the-signers.md), which has the costs.

**Test.** `TestASoleProducerWithAWrongClockDatesItsBlocksByTheSigners`, in internal/lab/sim.
