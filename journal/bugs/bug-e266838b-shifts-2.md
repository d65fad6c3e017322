# A signer exited as it committed a block on a disk that had just filled

shifts-2. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** One `fallocate` took all the room on a real ext4 disk. Within a few rounds the signer exited, once after it had raised `disk_full`.

**Cause.** That of [coldstart-3](bug-e266838b-coldstart-3.md). The blocks in flight were past the check for room, and the spare file was spent only at a start.

**Fix.** A small write that finds no room spends the spare, and [any write then waits](../writes-wait-for-room.md).

**Tests.** `TestASignerOutlastsADiskThatFillsBeforeAnyOfItsWrites` and `TestAWriteWaitsOnlyForRoomAndThenGoesOnWhereItStopped`.
