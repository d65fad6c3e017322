# A row was paid twice when another machine's file had gained a row

- **Found by** a model that tested e266838b and wrote none of the code (payouts-2).
- **How it showed:** Two machines ran one payout at once. The salary was `/1` in one file and `/2` in the other, and was paid under both.
- **Cause:** Every number was signed at once, by the row's place in its file.
- **Fix:** [A receiver's numbers are a log](../numbering-in-turn.md). `Recognise` is gone.
- **Test:** `TestNoTwoFilesOfOnePayoutPayARowTwiceInAnyOrderOfEvents` and `TestARunThatLosesANumberToAnotherRowGoesOn`.
