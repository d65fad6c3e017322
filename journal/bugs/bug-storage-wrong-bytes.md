# A signer whose disk gave wrong bytes for a moment dropped blocks that no bucket had

**How it showed.** A gateway told of a hole while the signer's reads of blocks gave zeros, with no error. The signer dropped those blocks at once, though its disk had them whole.
A scan of a file that was made in that moment was also kept, and the next write to that file went over the end of its last record.

**Found by** a developer, reading the code of [the fix for reads that fail](bug-storage-unread-copies-dropped.md).

**Cause.** A read that failed was thought to pass, and a read of wrong bytes to last.

**Fix.** A log treats both alike: the record may be there. So signers and gateways keep such a block while a bucket lacks it. A file in which a scan met wrong bytes is scanned again while records are missed in it,
and new records go after its last byte.

**Tests.** `TestASignerKeepsBlocksThatReadWronglyIfTheyMayFillAHole` and `TestAScanThatReadWrongBytesCostsNoRecord`.

**Cost.** Lasting damage to a block that no other node or bucket has stops that node's pruning, until an operator [moves the file away](../../docs/operate/archive.md#holes). Before, a gateway gave such a block up after a minute.

**What it left.** Wrong bytes could still go into [a start's copy of a log](bug-storage-misread-copy.md).
