# An honest producer that lost its journal could be convicted for good

**How it showed.** Its mandate and proposal reached only a liar, and it lost `votes`. The signers still asked for the same turn, so it opened that turn again and proposed another block.

**Cause.** It led any turn that opened after it had caught up. A turn can open twice if nobody honest heard of the first time.

**Fix.** Until a block is signed after its start, a producer resigns the turns that signers may have asked for before: an election, and the first turn that it sees.
It does lead that turn if the one before, in the same epoch, was its own and is in its journal. Only a producer that is alone in its ranking follows itself.

**Tests.** `TestAProducerResignsEveryTurnThatItMayHaveLedAndForgotten` and `TestAProducerThatStartsAtASwitchBlockResignsTheEpochsFirstTurn`.

**Cost.** One quick hand-off, when a producer restarts in a stall and the next turn is its own.

**Still open.** The journal of such a lone producer that was rolled back to just the turn before looks whole. Distrusting that too would cost a hand-off at every restart of a lone producer.
`TestAProducerOnAnOldJournalLeadsNoTurnTwice` shows it, and is expected to fail. Block 1 is exempt as well.
