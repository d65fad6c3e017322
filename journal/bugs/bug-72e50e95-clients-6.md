# Overlapping sends froze a TypeScript process

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** 2,000 calls of `send` at once took 40 s of processor time, and paid nothing.
- **Cause:** Every call that waited for the check of the store woke whenever one ended.
- **Fix:** A call with nothing to check returns at once. `Shifts` wakes only those that are done, and one to do the work.
- **Test:** "takes 2,000 overlapping orders", in `reconcile.test.ts`.
- **Cost:** None.
