# A gateway sealed the same segments four times a second, and threw them away

- **Found by** two tests that each took over 130 s under the race detector.
- **How it showed:** A profile had one of them in the compressor, though its gateway wrote nothing.
- **Causes:** An unlisted gateway learnt that it might not write only at its first `put`, after it had read and packed the blocks. While it waits to hear whose the bucket is, that failure has no backoff. The merger did likewise. And with eight cores or more, a gateway that lacked the next segment's heads sealed those after it, which the catalog could not take.
- **Fix:** Sealing and merging ask first whether the gateway may write. A batch ends at the first segment that lacks a head.
- **Tests:** `TestAGatewayThatMayNotWriteSealsAndMergesNothing`, `TestNoSegmentIsSealedInVainWhileAnEarlierOneLacksHeads`.
- **Cost:** None. The two slow tests are unchanged, but their chain no longer hashes the genesis for each tip. Under the race detector they take 4 s and 19 s.
