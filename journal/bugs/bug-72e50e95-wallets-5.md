# On an old proof, `cancel` paid a fee that had been lowered

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** It paid 5.00 where the least fee was 0.01.
- **Cause:** Only payments asked whether the prices were proven. Fillers did not.
- **Fix:** With no limit on fees, a filler waits for a recent proof too.
- **Test:** `TestACancellationPaysNoFeeThatOnlyAnOldProofAsksFor`, and accounts.test.ts.
- **Cost:** To cancel in a long outage, a new wallet needs a limit.
