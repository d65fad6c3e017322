# After a restore, a dry run said that a paid payout was still to pay

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It gave the whole total, and exited with 0.
- **Cause:** It returned before the store was checked.
- **Fix:** A dry run with unsigned rows checks the store.
- **Test:** `TestTheWallet`, from a restored home.
- **Cost:** One proof of the account.
