# The last balances left out a block that only a signer's votes held

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The one surviving signer of the last confirmed block had lost `data`. The only way on was `--give-up-after`, though its `votes` held that block.
- **Cause:** The tool looked for a signed block only in `data`, and only on the node where it ran.
- **Fix:** It also reads the copy in `votes`. If that node lacks the accounts, its tip carries the block to one that has them. A tip is not signed, so the block is checked as a signer would check it, with each payer's signature.
- **Test:** `TestABlockThatIsOnlyInASignersVotesIsCounted`.
- **Cost:** Such a tip is as large as its block, and earlier releases refuse it. Only one block is added in this way. If every disk is two behind, the tool still refuses.
- **A sibling:** A block that only a producer or gateway held was given up too, though a vote or an anchor named it. It now counts: `TestABlockThatOnlyAProducerHoldsIsCountedIfAVoteOrAnAnchorNamesIt`. If only a vote names it, no tip shows who holds it, so the guide says to try each newest disk.
