# From JavaScript, `ref: 0` was paid every time

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Two orders with the number 0 for a ref were both paid.

**Cause.** `checkRefs` took any falsy value for no ref.

**Fix.** Only `undefined`, `null` and the empty text mean no ref. Anything else that is not text is refused.

**Test.** "is given no ref that is not text" in `stores.test.ts`.

**Cost.** Nothing.
