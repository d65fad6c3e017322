# A frozen account's running wallet still signed

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A payment that was ordered six blocks after the freeze went through at the unfreeze.
- **Cause:** The wallet signed from an account that was up to a minute old.
- **Fix:** Where there is a freezer, it asks for the account before every call. If no gateway answers it goes by what it remembers, so that it can pay in an outage.
- **Test:** `TestARunningWalletSignsNothingOnceItIsFrozen`.
- **Cost:** One more request for each call in such a currency. Overlapping calls share it.
