# One hanging file stopped a whole folder bucket

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** After 1,024 requests for one receipt, nothing in the bucket could be read or written.
- **Cause:** Each read kept a thread, and the only bound was for the whole bucket.
- **Fix:** At most 16 requests of one kind for one object are made at a time. One that has outlasted its deadline is not repeated for five minutes, and then four times as long each time. Never to repeat it would stop a disk that was mounted again. A file that hangs for five minutes is written again, as an object on S3 is.
- **Test:** `TestOneHangingFileCostsOnlyItsSegmentAndIsWrittenAgain` and `TestRequestsThatNeverReturnDoNotStopADiskThatIsMountedAgain`.
- **Cost:** A seventeenth reader of one file waits. Sixty-four hanging files that are all in demand can still use every thread.
- **What failed:** At first, a read that was only seconds overdue could make the examiner take a busy server's object for lost. `TestASlowOrFailingBucketIsNotDamaged` showed that by chance. The examiner now gives such a read a minute (`TestAPatientReadHearsTheVerdictThoughAnEarlierOneIsOverdue`).
