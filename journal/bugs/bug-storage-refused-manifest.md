# One manifest that the bucket refused ended the watch for a restored bucket

**How it showed.** The bucket answered every read of its newest manifest with 403. No alarm was raised. A later segment was then lost, as in a restore from a backup, and the gateway did not notice.

**Found by** two testers, reading the code of [the watch](bug-storage-bucket-went-back.md). A developer showed it in a test of the package.

**Cause.** The watch stopped at the first manifest that it could not read, began there again each second, and dropped the error.

**Fix.** It looks at the later manifests all the same, and goes on asking for the one that failed. After 10 s of failures it raises `archive_failing`, which fails the doctor.

**Test.** `TestAManifestThatIsRefusedRaisesAnAlarmAndHidesNoLoss`.

**Cost.** One read a second for each manifest that is refused, until the bucket answers or the gateway restarts.
