# A gateway said that no block had a row which it had confirmed

- **Id:** inputs-3.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** A row of an account that had changed its keys was sent again, and got `malformed` with "no block has it".
- **Cause:** A row has its bulk transfer's generation, and no policy. So the check of keys found the wrong ones, which was taken as proof that no block had it.
- **Fix:** A row's keys are not judged. Its nonce or its ref shows whether to search.
- **Test:** `TestNothingThatClientsSendJamsAnOutboxOrAPool`, which reads every transfer of every block again.
- **Cost:** None.
