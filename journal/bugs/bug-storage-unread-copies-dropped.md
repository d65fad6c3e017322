# Signers dropped the last copies of final blocks because their reads failed for some seconds

**How it showed.** A gateway came back on a new disk while the signers' reads gave EIO for ten seconds. It could not fetch blocks 1 to 63, and truthfully told the signers of that hole.
Within 3 s each signer deleted those blocks. The disks were sound, but the transfers were lost for good.

**Found by** a tester of the fixes to storage, on real processes.

**Cause.** A hole holds a signer only at a block that it could give. The signer took any error for "I have no copy".

**Fix.** A log now says when a failed read may be hiding a record. A signer keeps such a block, and one that it cannot read for any other reason but that it is absent. A gateway does the same. [Wrong bytes](bug-storage-wrong-bytes.md) came later.

**Tests.** `TestASignerKeepsBlocksThatItCannotReadIfTheyMayFillAHole`, `TestADiskThatIsAwayForAMomentIsNotReleasedOfBlocksThatTheBucketLacks`.

**Cost.** A bad sector in a block that no other node or bucket has stops that node's pruning, until an operator [moves the file away](../../docs/operate/archive.md#holes).
