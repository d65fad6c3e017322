# The last balances took only one block from the signers' votes

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** In a test, the newest disk ended at block 7, and two signers' tips held blocks 8 and 9. `last-balances write` refused, and advised giving up block 9, which may have been confirmed.
- **Cause:** It looked only for the block after the disk's last.
- **Fix:** It follows the tips for as long as one holds the next block. It checks and executes each in memory, and no longer writes any to the disk.
- **Test:** `TestEveryBlockThatIsOnlyInSignersVotesIsCounted`. The disk that `TestABlockThatIsOnlyInASignersVotesIsCounted` refuses is now one block further back, since the earlier one reaches the end.
- **Cost:** None. A tip still holds only the last block that its signer signed, so a height that no tip holds ends the run, with the same refusal.
