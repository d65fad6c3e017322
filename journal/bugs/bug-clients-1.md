# After a pause, the TypeScript file store called a paid order `rejected`

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A paying process was frozen for 10 s. Its lock lapsed, and its replacement paid the order. From the next restart on that ref was `rejected`, which the guide says to pay again.

**Cause.** `FileStore.save` appended first, and noticed the other writer afterwards. So the file held a second transfer for the ref, and the later one won on loading.

**Fix.** The store checks the file's size before it appends or truncates, and truncates only a torn line. A process can still freeze between the check and the write, so on loading a ref's first record wins: the second one's save threw, and it was never sent. Go's store reads the same files, and follows the same rule.
[A later fix](bug-clients-frozen-store.md) replaced the checks of the size.

**Test.** "takes nothing from a process that was frozen until its lock lapsed" in `stores.test.ts`; `TestARefsSecondRecordIsNeverTaken`.

**Cost.** One `fstat` for each save.
