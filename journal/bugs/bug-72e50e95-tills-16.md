# A restore from before `Skip` credited what was skipped

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Deposits of 5,108 were credited as 10,108.
- **Cause:** Only a missing cursor was guarded, and this one had begun.
- **Fix:** A cursor lists the ranges that it has skipped. [Replicas remember the list](../replicas-after-a-restore.md#a-lost-skip), and put it back after a restore. `Receive` credits up to the first skipped deposit, and fails there until `Skip` is repeated.
- **Test:** `TestARestoredCursorCreditsUpToEachLostSkipAndNoFurther`, `TestAReplicaRemembersItsOwnSkip`.
- **Cost:** Each commit of credits carries the list: about 50 bytes for every `Skip` that has moved the cursor.
- **The guide has all replicas stopped for a dump,** so none remembered. A restored cursor now credits nothing until a person has run `quillway_trust_cursor`. `TestASkipThatNobodyRemembersIsNotCredited` and `TestASkipAfterABackupOfVersion1IsNotCreditedByTheRestore` show that. It costs one statement for each cursor after every restore, move or asynchronous failover, even for a service that never skips. Each commit of credits writes the cursor's row three times, and the tables have version 4.
