# TypeScript confirmed payments that it never made

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A loop filled one object for three calls of `send`. All three paid the last person.
- **Cause:** The wallet read the object after an `await`.
- **Fix:** It first copies each payment, and its memo.
- **Test:** "each call pays what its object held", in accounts.test.ts.
- **Cost:** None.
