# Half a minute with no producer closed `notify add` and `remove`

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** Every clock was right, and `add` said to set the clock. If the notifier was stopped then, that outlasted the outage.
- **Cause:** The fix of [keeping-2](bug-72e50e95-keeping-2.md) took the newest block's age for the clock's error.
- **Fix:** Only a removal or a new holder needs a date. When no gateway bears the clock out, `add` reads the waiting changes and the notifier's list, and takes any other change. A first fix judged the clock only by blocks that were seen to come. That still refused new accounts while dates were wrong, and believed any clock in an outage.
- **Tests:** `TestOnlyAChangeThatNeedsADateWaitsForTheTime`, `TestNoHolderIsOverlookedWhileTheNotifierMovesItsFiles`.
- **Cost:** Removals and new holders wait for the outage to end. To read the list, `add` replays the notifier's log, which can take a few hundred megabytes.
