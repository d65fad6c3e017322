# While every signer's disk crawled, each block cost a hand-off

- **Found by** [the drills of slow disks](../gray-failures.md#signers-that-all-crawl).
- **How it showed:** With syncs of 5 s, 72e50e95 had four hand-offs in the five blocks after the onset, under each of two seeds. Two were `late`, and two `stuck`.
- **Cause:** By reading: a signer judged a block's date when it had committed the block, five syncs after the seal, and so found that the producer held dates back.
- **Fix:** [rules-9](bug-72e50e95-rules-9.md) has since made it judge by when it first saw the block. With syncs of 3, 5, 8 and 9.5 s there are now two or three hand-offs at the onset, and none in the next six blocks.
- **Test:** `TestBlocksAreSignedThoughEverySignersDiskCrawls` now demands that.
- **Cost:** None. One more hand-off can come as the disks recover, since the first quick save ends the allowance.
