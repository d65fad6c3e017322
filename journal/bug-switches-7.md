# An honest producer that lost its journal could be convicted for good

**How it showed.** Its mandate and proposal reached only a liar, and it lost `votes`. The signers still asked for the same turn, so it opened that turn again and proposed another block.

**Cause.** It led any turn that opened after it had caught up. A turn can open twice if nobody honest heard of the first time.

**Fix.** Until a block is signed after its start, a producer resigns the turns that signers may have asked for before: an election, and the first turn that it sees.
It does so whatever its journal holds. The first fix trusted a journal that held the turn before, but one that was rolled back to that turn looks the same.

**Tests.** `TestAProducerResignsEveryTurnThatItMayHaveLedAndForgotten`, `TestAProducerOnAnOldJournalLeadsNoTurnTwice` and `TestAProducerThatStartsAtASwitchBlockResignsTheEpochsFirstTurn`.

**Cost.** One quick hand-off, when a producer restarts in a stall and the next turn is its own. A network's only producer pays that at every restart.

**Still open.** Block 1 is exempt, or every new network would begin with a resigned election. `TestAProducerThatLostItsJournalBeforeBlockOneLeadsNoTurnTwice` shows it, and is expected to fail.
