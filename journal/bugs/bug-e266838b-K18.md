# A credit that failed only at the commit held up all later deposits

K18. Found by a model that read the journal of e266838b and wrote none of the code.

**How it showed.** A deferred foreign key refused one memo, and nothing after it was credited.

**Cause.** A failed commit names no deposit, so none could be set aside.

**Fix.** The batch is then made again, with the deferred checks run after each credit. The deposit at fault is set aside like any other. A batch that commits costs nothing more.

**A credit that hangs** took its transaction with it, so the one that was to set it aside failed too. A replica now remembers each credit that failed after 5 s or more, and sets that deposit aside without another try. A retry holds the cursor's lock, so the replica then rests from it for five times as long as it hung, times the number of such deposits. A short limit on retries would keep a slow but sound credit set aside for good. To credit before taking the lock would deadlock with other replicas, and end the order on which a credit may count.

**Cost.** Later deposits wait two minutes for each one that hangs, and one minute in six for each replica while it stays so.

**Still open.** After 4,096 failures in a row the service is taken to be at fault. With no bound, one whose table refuses everything would run its whole backlog through the cursor's lock every 10 s. And Go cannot take a connection back from a credit that heeds no context.

**Tests.** `TestADepositWhoseCreditFailsOnlyAtTheCommitStopsNoOther`, `TestADepositWhoseCreditHangsStopsNoOther`.
