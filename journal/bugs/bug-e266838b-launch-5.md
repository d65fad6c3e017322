# With blocks slower than 2 s, an exchange did not get its 15 blocks

- **Found by** a model that tested e266838b and wrote none of the code (launch-5).
- **How it showed:** With blocks of 5 s it ended after 30 s.
- **Cause:** Only its last height went by the blocks, and not its deadline.
- **Fix:** The deadline is the longer of 30 s and 15 intervals, in both clients.
- **Test:** `TestAnExchangeLastsFifteenBlocksHoweverLongTheyAre`.
