# A switch could cost a winner its tenure

- **Found by** a model that tested the rules, and wrote none of them, by reading.
- **How it showed:** A switch block was sealed in one turn, and signed in the next winner's. Signers then asked only for the earlier turn.
- **Cause:** A new epoch takes up its switch block's turn, but signers remembered that the later election had opened.
- **Fix:** They ask for that election again, if its winner was still acting.
- **Test:** `TestAWinnerThatGetsAnEarlierTurnsSwitchSignedKeepsItsTenure`.
- **Cost:** One more change of turn after such a switch.
