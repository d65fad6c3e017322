# The doctor passed a gateway that had no history and could not read its bucket

**How it showed.** A gateway got a new disk while its bucket was not mounted. The doctor exited with 0, and the admin `/readyz` answered 200. The operator went on to replace the other gateway's disk, as the guide allows. Blocks 1 to 255 were lost for good.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Until its bucket has answered, a gateway knows of no gap. [An earlier fix](bug-storage-ready-before-its-bucket.md) allowed for that only in the API's `/readyz`.

**Fix.** The doctor and the admin `/readyz` now fail until the archive answers for every block that the disk lacks. The doctor also fails while `archive_failing` or `archive_damaged` is raised, since another node may then hold the last copy.

**Tests.** `TestAGatewayWithoutItsOldBlocksLacksHistoryUntilItsBucketAnswers`, `TestAGatewayWhoseBucketFailsIsNotCalledWorking`.

**Cost.** A script that waits for the doctor also waits for the gateway's bucket.
