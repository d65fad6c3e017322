# A large `SendAll` just after a rise of the fee stopped at 8,192 payments

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** Of 8,300, the last 108 stayed pending at the old fee.
- **Cause:** The wallet signed one batch again, and then forgot for every nonce that it might.
- **Fix:** It forgets only the nonces that it has looked at, and only after a read that succeeded.
- **Test:** `TestARememberedFeeIsCorrectedInEveryBatchOfALongList`, and prices.test.ts.
- **Cost:** None.
