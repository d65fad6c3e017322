# The last balances gave up a confirmed block that a signer's votes held

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** One disk ended at block 7. A signer with only its `votes` had signed blocks 8 and 9, and held both. The operators were told to give both up.
- **Cause:** A tip carried only the last block that its signer had signed.
- **Open.** This fix passed the test, but came too late for anybody to try to break it, and is left out: It also carries that block's parent, if the votes still have it. A parent that is only held on the writing node's disk counts too. The signed block's parent hash vouches for either.
- **Test:** `TestTheParentOfASignedBlockIsCountedWhereverItIsLeft` is expected to fail.
- **The fix would cost:** Such a tip is as large as two blocks.
