# A node on a slow link might never finish a snapshot

**How it showed.** An empty node needed 40 s for a snapshot, and its peer kept each for 30 s. The node began one after another, and finished none. With a link four times as fast it finished the first.

**Found by** a tester of the signers, reading the code. A developer showed it in a test of the package.

**Cause.** Peers keep two snapshots, counting the one that they are writing, and a fetch starts from nothing once its snapshot is gone. With 40 million accounts and 5,000 transfers a second,
a snapshot is 1.92 GB, and a new one comes about every six minutes. So by calculation a link under about 45 Mbit/s may never be quick enough, though following the chain takes far less.
With empty blocks, snapshots come over an hour apart, and 4 Mbit/s is enough.

**Fix.** A fetch keeps its pieces, and [moves on to the next snapshot](../snapshots-of-a-country.md#the-fetch) by asking only for the accounts that have changed.

**Tests.** `TestANodeCatchesUpOverALinkThatOutlastsEachSnapshot` and `TestALinkTooSlowForAnyOneSnapshotGetsThereWhateverLiarsDo`.
