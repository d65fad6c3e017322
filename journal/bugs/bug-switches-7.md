# An honest producer that lost its journal could be convicted for good

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Its mandate and proposal reached only a liar, and it lost `votes`. The signers still asked for the same turn, so it opened that turn again and proposed another block.

**Cause.** It led any turn that opened after it had caught up. A turn can open twice if nobody honest heard of the first time.

**Fix.** Until a block is signed after its start, a producer resigns the turns that signers may have asked for before: an election, and the first turn that it sees.
It does so whatever its journal holds. The first fix trusted a journal that held the turn before, but one that was rolled back to that turn looks the same.
That rule rests on the signers' telling it their last turn. But they saved a turn only when they voted in it. After a power cut they asked for two turns again, and the producer led
the second once more. So a signer now saves a turn before it asks for the next.

**Tests.** `TestAProducerLeadsNoTurnTwiceThoughTheSignersRestartToo`, `TestAProducerResignsEveryTurnThatItMayHaveLedAndForgotten`, `TestAProducerOnAnOldJournalLeadsNoTurnTwice` and `TestAProducerThatStartsAtASwitchBlockResignsTheEpochsFirstTurn`.

**Cost.** One quick hand-off, when a producer restarts in a stall and the next turn is its own. A network's only producer pays that at every restart. A hand-off from a turn in which a signer cast no vote costs it one more fsync.

**Block 1** was exempt at first. It is no longer, since a journal from before the first start may be an old copy too. So every new network begins with a resigned election, which
costs one quick hand-off. `TestAProducerThatLostItsJournalBeforeBlockOneLeadsNoTurnTwice` shows it. Only the simulator's attacks and the tests of single rules skip that hand-off, by `Config.Founding`, so that saved attacks replay as they did.
`TestSignersThatVouchAndDoNotPledgeCannotStopBlocks` began in the network's first turn, which was an elected one. It now mines a base block to begin in such a turn.

Signers whose journals are old copies too can name too early a turn. They count as liars for that, and it takes 40% of the weight.

Saving a turn put a write before the first pledge, so the planted bug "a vote is sent before it is saved" began to survive.
`TestAVoteThatCannotBeSavedIsNeverSentAndStopsTheNode` now also has the disk fail only once a block is proposed.
