# The explorer blamed a healthy producer, and showed three other false things

**Found by** trying the explorer as an operator would, on 82e19f7.

| It showed | Cause | Fix |
|---|---|---|
| A healthy producer "went silent", or the producer `00000000` did | It named the maker of the block before the hand-off. A dead producer that wins an election makes no block, and block 0 has no maker. | It names the holder of the attempt before, from the mandate's ranking, which signers certify. |
| The previous transfer, as `final`, after a search at a hung gateway | A page stayed until the next was drawn. | A new address clears the page at once, and a new filter after half a second. |
| An account's rows that did not add up | They left out fees. | A column for the fee. A producer's page says that its earnings have no rows. |
| "No transfers", for a memo with no match | One text served both cases. | It says that nothing matches. |

**Tests.** `TestAHandOffIsBlamedOnWhoeverHeldTheFailedTurn`, `TestAnAccountShowsItsFeesAndASearchLeavesNoEarlierTransferOnScreen`, `TestAPaymentCanBeSentFollowedAndFoundOnAPhone`.

**Cost.** None that was seen.
