# A dead signer's slow reading stayed with the producers for good

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A slow signer was stopped, and later another was slow. Dates stood still, so no wallet could pay.

**Cause and fix** are those of [chain-8](bug-72e50e95-chain-8.md).

**Test.** `TestAProducerDatesByTheSignersThatItReaches`, in internal/tenure.

**Cost.** A producer whose own clock is fast may lose a turn after its links come back, as it does after a start.
