# A hole whose heads nobody had stopped the archives for good

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** Though the blocks were in `archive.lost`, both archives stayed at 0, signers dropped nothing, and no gateway was ready.
- **Cause:** A catalog needed the root of every segment from the genesis on.
- **Fix:** Once the blocks are given up, and no older head has come for 15 s, one run stands for all those segments (`internal/archive/blank.go`). The peaks of the history tree check what follows. The first plan took the peaks at the end of the hole, but a chain knows them only from the head that it skipped to. So the gateway signs a note with those peaks and the roots in between, and keeps it in the bucket. Heads that turn up are checked by the parent hash above them, a segment at a time.
- **Test:** `TestAnArchiveGoesOnPastLostHeadsOnceTheyAreGivenUp`, `TestACopyThatTurnsUpFillsABlank`, `TestSegmentsThatWereCheckedBeforeABlankAreStillServed` and `TestTransfersInABlankDoNotLeaveTheDisk`.
- **Cost:** A bucket may have the new object `blank-KEY`. Such a gateway asks its peers for heads every 16 s.
- **What is left:** A gateway that has also lost its `data` cannot tie the segments below the hole to its chain, so they must be given up too. Their certificates would do only if retired keys could be trusted. They stay in the bucket, and are served again once the hole is filled. `TestAGatewayWithANewDiskServesTheSegmentsBelowLostHeads` is expected to fail. The hash of the last anchored block among them could tie most of them to the chain; that has not been tried.
