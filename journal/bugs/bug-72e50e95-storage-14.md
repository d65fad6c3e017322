# A hole whose heads nobody had stopped the archives for good

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** Though the blocks were in `archive.lost`, both archives stayed at 0, signers dropped nothing, and no gateway was ready.
- **Cause:** A catalog needed the root of every segment from the genesis on.
- **Fix:** Once the blocks are given up, and no older head has come for 15 s, one run stands for all those segments (`internal/archive/blank.go`). The peaks of the history tree check what follows. The first plan took the peaks at the end of the hole, but a chain knows them only from the head that it skipped to. So the gateway signs a note with those peaks and the roots in between, and keeps it in the bucket. Heads that turn up are checked by the parent hash above them, a segment at a time.
- **Test:** `TestAnArchiveGoesOnPastLostHeadsOnceTheyAreGivenUp`, `TestACopyThatTurnsUpFillsABlank`, `TestSegmentsThatWereCheckedBeforeABlankAreStillServed` and `TestTransfersInABlankLeaveTheDiskOnlyOnceTheBucketHasThem`.
- **Cost:** A bucket may have the new object `blank-KEY`. Such a gateway asks its peers for heads every 16 s.
- **With `data` lost too,** a gateway could not tie the segments below the hole to its chain, and all had to be given up. Their certificates would do only if retired keys could be trusted. It now compares their peaks, largest first, with those in the anchors' links. Test: `TestAGatewayWithANewDiskServesTheSegmentsBelowLostHeads`.
- **The last segments before the hole** still lacked a peak, until [every node kept every hash](../every-hash.md). Test: `TestAGatewayWithANewDiskServesTheLastSegmentBeforeLostHeadsThoughNoAnchorFollowsItSoon`.
