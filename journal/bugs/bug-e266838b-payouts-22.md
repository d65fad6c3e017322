# Two runs of the very same file paid a row twice

- **Found by** a model that tested e266838b and wrote none of the code (payouts-22).
- **How it showed:** One receiver had the rows a, b, a. Only the third arrived, and a second machine then gave b another number.
- **Cause:** Numbers were signed before the lower ones were decided.
- **Fix:** [Only the lowest free number is signed](../numbering-in-turn.md).
- **Test:** `TestNoTwoFilesOfOnePayoutPayARowTwiceInAnyOrderOfEvents`.
