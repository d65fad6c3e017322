# A sole producer whose clock was set back stopped all wallets

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** The only producer's clock went back an hour. Dates stood still, nearly every block took a hand-off, and after 30 s no wallet could pay.

**Cause.** The way of dating with no clock helped only a clock that was fast.

**Fix.** Signers report their clocks when a date is far behind too, and the producer dates by those. See [the design](../dating-by-the-signers.md), which has the costs.

**Test.** `TestASoleProducerWithAWrongClockDatesItsBlocksByTheSigners`, in internal/lab/sim.
