# A gateway's tip stopped at its bucket's end, though its disk had later blocks

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** With both snapshots damaged, the operators were told to give up confirmed payments. A second run of the same command found them.
- **Cause:** The disk was replayed once, before the bucket had filled the gap below its blocks.
- **Fix:** The disk's blocks above the tip are one more source of the replay, which ends only when every source lacks the next block.
- **Test:** `TestAReplayGoesOnFromTheBucketsEndWithTheDisksOwnBlocks`.
- **Cost:** None.
