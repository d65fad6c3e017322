# The last balances gave up a confirmed block that a signer's votes held

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** One disk ended at block 7. A signer with only its `votes` had signed blocks 8 and 9, and held both. The operators were told to give both up.
- **Cause:** A tip carried only the last block that its signer had signed.
- **Fix:** A tip also carries that block's parent, and the later blocks in `votes/recent`, for [one walk over all sources](../one-table-of-damage.md#the-last-balances).
- **Test:** `TestTheParentOfASignedBlockIsCountedWhereverItIsLeft`.
- **Cost:** Such a tip is as large as those blocks.
