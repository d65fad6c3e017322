# A credit that failed only at the commit held up all later deposits

K18. Found by a model that read the journal of e266838b and wrote none of the code.

**How it showed.** A deferred foreign key refused one memo, and nothing after it was credited.

**Cause.** A failed commit names no deposit, so none could be set aside.

**Fix.** The batch is then made again, with the deferred checks run after each credit. The deposit at fault is set aside like any other. A batch that commits costs nothing more.

**Still open.** A credit that hangs, and over 4,096 failures in a row. To set the first aside would not be enough, since each retry holds the cursor's lock for a minute. A short limit on retries would keep a slow but sound credit set aside for good, and to credit before taking the lock would deadlock with the other replicas' credits.

**Test.** `TestADepositWhoseCreditFailsOnlyAtTheCommitStopsNoOther`.
