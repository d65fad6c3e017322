# An honest producer that lost its journal could be convicted for good

**How it showed.** Its mandate and proposal reached only a liar, and it lost `votes`. The signers still asked for the same turn, so it opened that turn again and proposed another block.

**Cause.** It led any turn that opened after it had caught up. A turn can open twice if nobody honest heard of the first time.

**Fix.** Until a block is signed after its start, a producer resigns the turns that signers may have asked for before: an election, and the first turn that it sees.
It does so whatever its journal holds. The first fix trusted a journal that held the turn before, but one that was rolled back to that turn looks the same.
That rule rests on the signers' telling it their last turn. But they saved a turn only when they voted in it. After a power cut they asked for two turns again, and the producer led
the second once more. So a signer now saves a turn before it asks for the next.

**Tests.** `TestAProducerLeadsNoTurnTwiceThoughTheSignersRestartToo`, `TestAProducerResignsEveryTurnThatItMayHaveLedAndForgotten`, `TestAProducerOnAnOldJournalLeadsNoTurnTwice` and `TestAProducerThatStartsAtASwitchBlockResignsTheEpochsFirstTurn`.

**Cost.** One quick hand-off, when a producer restarts in a stall and the next turn is its own. A network's only producer pays that at every restart. A hand-off from a turn in which a signer cast no vote costs it one more fsync.

**Still open.** Signers whose journals are old copies too can name too early a turn, and count as liars for that.
Block 1 is exempt, or every new network would begin with a resigned election. `TestAProducerThatLostItsJournalBeforeBlockOneLeadsNoTurnTwice` shows it, and is expected to fail.

Saving a turn put a write before the first pledge, so the planted bug "a vote is sent before it is saved" began to survive.
`TestAVoteThatCannotBeSavedIsNeverSentAndStopsTheNode` now also has the disk fail only once a block is proposed.
