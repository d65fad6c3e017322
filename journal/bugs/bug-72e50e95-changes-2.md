# With `--without-base`, the last balances left out a final payment

- **Found by** a model that tested recent fixes, and wrote none of them.
- **How it showed:** The base role had once lost its data, so the guide called for the flag. A disk that was behind then passed, though the running role showed a later anchor.
- **Cause:** One flag both accepted old losses and skipped the live chain.
- **Fix:** The base chain is always read. The flag only excuses a failure.
- **Test:** `TestABaseChainThatRunsIsReadEvenIfTheFoundersWouldDoWithout`.
- **Cost:** None.
