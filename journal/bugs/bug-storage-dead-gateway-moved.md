# One gateway could make signers misplace a dead one's bucket

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In a test, gateway A had one bucket, and dead gateway C had the only other. B gave the name of C's bucket, and then that of A's.
The signer concluded that all three shared a bucket, and dropped blocks that were only in A's. B need not lie: it may really have moved.

**Cause.** A bucket is renamed whenever a gateway starts on it. So when any gateway changed its name, a signer changed that of each silent gateway that had had the same.
The rule was older than `data/bucket-names`, which only made the mistake last through a restart.

**Fix.** A silent gateway follows a new name only if three or more keep history, all of them had one name, and all that answer now give the same.

**Test.** `TestNoGatewayTakesADeadOneWithItIntoAnotherBucket`.

**Cost.** Disk. If a shared bucket is renamed while some listed gateway has another or none is known for it, a dead gateway keeps the old name. If the rest later all share that bucket, signers wait until the dead one is back or unlisted.

If all the live gateways leave a shared bucket for another at once, that still looks like a new name, and signers go on with the new bucket alone.
