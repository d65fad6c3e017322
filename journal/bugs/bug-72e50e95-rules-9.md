# A producer could hold its dates back until no wallet could pay, and keep its turn

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** A producer made each block late, and dated it one interval after the last. After a minute wallets refused every proof, and it still led beside a healthy standby.

**Cause.** Signers ended such a turn only once both the turn and its lag were a base interval long. Wallets allow 30 s.

**Fix.** The turn ends once a date is behind by 10 s and the slack, however young the turn is. Only the first block after a hand-off is excused. See [the design](../dating-by-the-signers.md), which has the costs.

**Test.** `TestATurnEndsAsSoonAsItsDatesFallWellBehind`, in internal/tenure.
