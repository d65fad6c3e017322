# One damaged block on a gateway's disk kept signers from pruning

**How it showed.** A gateway had lasting damage in a block that its bucket lacked. It raised `archive_failing`, and named no remedy. It also stopped reading its bucket back, so after a restart it vouched for no later segment,
and the signers' disks would have filled. The scrub stopped too.

**Found by** a tester, who saw the alarm on real processes and read the rest in the code. A developer showed the rest in a test of the package.

**Cause.** Pruning, reading back and scrubbing are one task, which ended each step at pruning's error.

**Fix.** The other two now go on, and the alarm says which file to move. The alarm itself stays, and so does the gateway's own stop of pruning, even after `archive.lost`:
[the block may read rightly again](bug-storage-wrong-bytes.md), and only the operator can give up its last copy.

**Test.** `TestABlockThatStaysUnreadOnAGatewaysDiskDoesNotFillTheSigners`.
