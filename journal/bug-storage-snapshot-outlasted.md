# A node on a slow link may never finish a snapshot

**Open.**

**How it showed.** An empty node needed 40 s for a snapshot, and its peer kept each for 30 s. The node began one after another, and finished none. With a link four times as fast it finished the first.

**Found by** a tester of the signers, reading the code. A developer showed it in a test of the package.

**Cause.** Peers keep two snapshots, counting the one that they are writing, and a fetch starts from nothing once its snapshot is gone. With 40 million accounts and 5,000 transfers a second,
a snapshot is 1.92 GB, and a new one comes about every six minutes. So by calculation a link under about 45 Mbit/s may never be quick enough, though following the chain takes far less.
With empty blocks, snapshots come over an hour apart, and 4 Mbit/s is enough.

**Why it is open.** No fix was written. It needs two changes. Peers would have to keep a snapshot while somebody fetches it, which gives strangers a say in a signer's disk space. And the node would
then have to replay, where it now takes the next snapshot whenever that looks quicker by processor time alone. Either without the other leaves the node behind. Nothing is lost, and no answer is wrong.

**Tests.** `TestANodeCatchesUpOverALinkThatOutlastsEachSnapshot` is expected to fail. `TestANodeCatchesUpWhileSnapshotsTurnOver` is its control.
