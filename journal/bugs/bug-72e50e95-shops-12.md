# TypeScript paid the address of zeros

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Such a payment was confirmed, and its money is nobody's.
- **Cause:** The wallet lacked a check that Go and Python have.
- **Fix:** Wallets, drafts of orders and replicas refuse it. A verifier does not, since the rules allow it.
- **Test:** "a wallet signs nothing to the address of zeros", in accounts.test.ts.
- **Cost:** None.
