# A node that was long away never caught up, once the heavy signers had had new disks

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** A gateway stayed at block 105 while the chain passed 6,000. No peer could prove that the chain held its last block.
- **Cause:** A signer that skips heads lacks the upper nodes of the history tree over them. It fetched the heads again, but never worked those nodes out.
- **Fix:** It works each out as it passes those heads, which it does after every start.
- **Test:** `TestASignerThatFetchedItsOldHeadsAgainCanLinkAnyBlockToItsTip`.
- **Cost:** Two hashes in memory for each 1,024 skipped blocks. They are not saved, so after a restart such a signer reaches back by 640 blocks a second: a month of 2 s blocks in about half an hour.
