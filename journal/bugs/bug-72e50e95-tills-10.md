# TypeScript's orders shared a memo

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** Three orders that were drafted together from one buffer all had the last memo.
- **Cause:** `order` and `trade` read the bytes after an `await`, as in [shops-11](bug-72e50e95-shops-11.md).
- **Fix:** They first copy the memo.
- **Test:** "each order has the memo that its buffer held", in accounts.test.ts.
- **Cost:** None.
