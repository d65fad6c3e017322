# A hole made PocketTerms deny every older pocket

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** After a later segment was lost, a pocket's terms were `not_found`, so nobody could draft a take.
- **Cause:** It read one page of history, and a page ends at a hole.
- **Fix:** It shares the search that finds a nonce's transfer, which follows pages and goes past holes. If the hold may be inside one, the error is `unavailable`.
- **Test:** `TestAHoleDeniesNoPocket`, and "have their terms found below a hole" in pockets.test.ts.
- **Cost:** None.
