# The window of refs made a bucket's snapshots rare

**A restore from the buckets replayed more blocks than it needed to.** Nothing was lost.

A devnet with 10,000 accounts paid 14 million refs in six minutes, and then every node lost its data. The buckets' newest snapshot was of block 802, of 6,050. The eight nodes shared five cores, and payments went on after three and a half minutes.

A gateway spaces its snapshots so that they take 1 MiB a second. It took each piece to have the 3 MiB of a page of accounts, but a piece of the window has at most 1.2. It also went by the snapshot that was to come. While the window filled, that one grew faster than time passed, so none was ever due.

It now goes by the bytes of the last snapshot that it wrote. A full window of 320 MB thus waits five minutes, where its 257 pieces or more waited at least thirteen. `TestSmallPiecesDoNotMakeABucketsSnapshotsRare` fails without that.
