# One machine paid fees twice, and left its payout unfinished

- **Found by** a model that tested e266838b and wrote none of the code (wallets-8).
- **How it showed:** Each new payee had a row that opened the account, and a small one. A quarter of the rows were skipped.
- **Cause:** The check of the reserve went by the list's order, and bulk transfers by the refs' hashes.
- **Fix:** A small payment goes by itself if its call has another that may open its receiver. It then waits in the pool, at no cost. The rule does not depend on the list's order, so two machines still make the same bulk transfers.
- **Test:** `TestNoRowIsSkippedForWantOfAnotherThatOpensItsReceiver`, and retries.test.ts.
- **Cost:** Such a payment takes a signature of its own, even if its receiver is open already.
- **In a payout for co-signers** the later parts may be confirmed in any order too. So a draft moves each such opening row to the front, where about 1,000 fit in the first part. `TestNoPartOfAPayoutNeedsAnotherButTheFirstToOpenItsReceiver` shows it.
