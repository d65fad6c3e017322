# Signers could stop the chain in a flood by reporting progress and not signing

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Four signers had weights of 29, 25, 25 and 21. The first reported every stream as checked and sent nothing else, the last could check 13,000 a second, and a flood offered 30,000. In an earlier trial on real processes no block was signed for 113 s.

**Cause.** The window goes by a quorum's reports. Liars can make up that quorum with the fastest signers, and leave the block to the slowest. Each producer filled a block at the fast signers' pace, and lost its turn.

**Fix.** A producer whose large block outlasts its turn becomes cautious, until it restarts. Large means over 28,672 transfers, or over 8,192 more than the promises. Its spare transfers then stay within 8,192 of every signer that reports on the
present block, or did on its last. Owed transfers, and spare ones up to a quarter more than a full block, wait for no one signer. So a liar cannot use the rule to make the producer break its promise, or to keep a backlog for ever. Signers are assumed to be able to check those.

At first the caution ended after five minutes, because a signer that had stopped would have held blocks down for ever. Liars could then take another turn. Now a signer that has stopped holds up one block, and is awaited again once it reports.
Under small promises, liars could also keep the block that they stalled just below 28,672 transfers, so that its producer never became cautious.

**Test.** `TestLiarsCostAProducerOneTurnByReportingWhatTheyWillNotSign`, `TestTheSameFalseReportsDoNotCostAProducerASecondTurn`, `TestALargeBlockThatOutlastsItsTurnMakesItsProducerCautious`,
`TestASignerThatStopsHoldsUpOneBlockOfACautiousProducerAndIsAwaitedOnceItIsBack` and `TestNoSignerKeepsACautiousProducerFromClearingABacklog`. They play no hand-off, and the trial on real processes has not been repeated.

**Cost.** While a producer is cautious, one slow or lying signer can hold its blocks to a quarter more than the sum of the promises. That changes nothing where the promises add up to over 15,200 a second, as those of four gateways do by default.

**Still open.** Liars can cost a producer one turn each time that it starts, where the promises add up to under 19,000 a second. Until a block has failed, the producer cannot tell a slow signer that it will need from one that only pretends to be slow.
If it were cautious from the start, any one signer could hold every block down. With one gateway at peak, a minute's backlog would then take four minutes to clear, which is worse than one hand-off.
`TestFalseReportsDoNotCostAProducerEvenOneTurn` is expected to fail.
