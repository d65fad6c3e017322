# Signers could stop the chain in a flood by reporting progress and not signing

**How it showed.** Four signers had weights of 29, 25, 25 and 21. The first reported every stream as checked and sent nothing else, the last could check 13,000 a second, and a flood offered 30,000. In an earlier trial on real processes no block was signed for 113 s.

**Cause.** The window goes by a quorum's reports. Liars can make up that quorum with the fastest signers, and leave the block to the slowest. Each producer filled a block at the fast signers' pace, and lost its turn.

**Fix.** A producer whose block of over 28,672 transfers outlasts its turn becomes cautious. For five minutes its spare transfers stay within 8,192 of every signer that reported on that block. Owed transfers, and the spare ones that make
a block full, wait for no one signer, so a liar cannot use the rule to make the producer break its promise. Signers are assumed to be able to check those.

**Test.** `TestLiarsCostAProducerOneTurnByReportingWhatTheyWillNotSign`, `TestALargeBlockThatOutlastsItsTurnMakesItsProducerCautious`. The trial on real processes has not been repeated.

**Cost.** Liars can still cost each producer one turn in five minutes of a flood. While a producer is cautious, one signer that has stopped can hold its blocks to the sum of the promises.

**Still open.** `TestTheSameFalseReportsDoNotCostAProducerASecondTurn` is expected to fail. It shows the window opening to the same liars once the five minutes are over, and plays no hand-off.
