# A dead keeper filled small disks with no warning

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Payments stopped with no warning before, and the doctor never named the keeper.

**Cause.** A signer gave the cause only once it held 1,024 blocks for keepers, which a small disk never does. The general warning came at 5% free, which is inside the reserve.

**Fix.** It also gives the cause once those blocks take an eighth as much as the room that is left. The general warning counts from the reserve.

**Test.** `TestADeadKeeperIsNamedBeforeASmallDiskIsFullAndAfterwards`, `TestASignerIsWarnedWellBeforeItsReserve`.

**Cost.** A nearly full signer may name a keeper that is only a segment behind.
