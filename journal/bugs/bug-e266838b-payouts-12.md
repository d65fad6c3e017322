# A sorted copy on a second machine paid a fifth of the rows twice

- **Found by** a model that tested e266838b and wrote none of the code (payouts-12).
- **How it showed:** Two machines ran 6,000 rows at once, two for each receiver, in different orders.
- **Cause:** The same refs stood for other amounts on each machine, and each machine won some bulk transfers.
- **Fix:** [A receiver's numbers are a log](../numbering-in-turn.md).
- **Test:** `TestNoTwoFilesOfOnePayoutPayARowTwiceInAnyOrderOfEvents`.
