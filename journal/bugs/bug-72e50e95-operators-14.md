# The doctor did not foresee a cold start beside a dead signer

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** One of four signers was dead, and two more stopped. The doctor said that those two would be enough. They came back, and no block came.

**Cause.** The wait begins whenever 30% of the weight or less is active. The doctor did not allow for it, and the guide gave the bound as 70% starting at once.

**Fix.** The doctor now foresees the cold start, names every signer that it needs, and points to `stop-waiting`. The guide and the command's help give the true bound.

The wait stays. The dead signer and the two that restart are a quorum, and may have confirmed a block that the fourth never saw. If the two are on old disks, only the dead one remembers it.

**Test.** `TestAColdStartIsForeseenOnceThirtyPercentOrLessIsActive`, in internal/tools/doctor.
