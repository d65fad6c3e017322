# Half a minute with no producer closed `notify add` and `remove`

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** Every clock was right, and `add` said to set the clock. If the notifier was stopped then, that outlasted the outage.
- **Cause:** The fix of [keeping-2](bug-72e50e95-keeping-2.md) took the newest block's age for the clock's error.
- **Fix:** The clock is judged only by a block that was seen to come.
- **Tests:** `TestAChainThatStandsStillClosesNoInbox` and `TestOnlyABlockThatWasSeenToComeTellsTheTime`. The test of keeping-2 had played a wrong clock as one old block, which is an outage. Its blocks now keep coming.
- **Cost:** A clock that goes wrong in an outage is noticed only at the next block. A refusal no longer outlasts its cause, since `add` [asks the gateways itself](bug-72e50e95-keeping-2.md). A right clock is still refused while new blocks have wrong dates. That is needed for an address that changes hands, but not for a new one. `add` cannot tell which it has, since only the notifier may open the list. `TestANewAccountIsTakenWhileBlocksHaveWrongDates` is expected to fail.
