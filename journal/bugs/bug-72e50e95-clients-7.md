# A busy wallet that was killed never paid again

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** After the restart, every call of 10 s failed to compare the store with the account.
- **Cause:** The checkpoint was saved only every 8,192 nonces. The check proved one block at a time, and threw its work away at the deadline.
- **Fix:** The checkpoint is saved every 2 s. The check proves 16 transfers at once, oldest first, and keeps what it has proven.
- **Test:** `TestACheckOfTheStoreGoesOnFromWhereItsDeadlineEndedIt`, and reconcile.test.ts.
- **Cost:** One small write every 2 s.
