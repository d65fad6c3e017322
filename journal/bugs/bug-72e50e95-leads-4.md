# A payout was paid again on a network founded from the last balances

- **Found by** a model that followed up other testers' leads, and wrote none of the code.
- **How it showed:** A row of 700 paid 1400.
- **Cause:** Refs were consulted under one chain id.
- **Fix:** A new ref is sought under the wallet's other chain ids too, except on a devnet.
- **Test:** `TestARefIsNotPaidAgainFromAnotherAccountOrOnAnotherNetwork`.
- **Cost:** Paid rows must be taken out of the file.
