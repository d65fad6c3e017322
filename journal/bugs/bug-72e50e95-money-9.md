# A list with two holds for each new pocket was confirmed two at a time

- **Found by** a model that tested the currencies and pockets, and wrote none of them.
- **How it showed:** After 31 blocks, 27 of 400 holds were paid.
- **Cause:** Gateways price a pocket's second hold as its first, until the first is confirmed. Each refusal held up the rest for a whole wait.
- **Fix:** A new pocket's later holds are signed last.
- **Test:** `TestLaterHoldsInANewPocketHoldUpNoOtherPayment`, and prices.test.ts.
- **Cost:** None.
