# A disk that was not mounted became an empty bucket

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A gateway started before the disk with its history was mounted. It made the folder again on the root disk, with no alarm, though the guide said that the bucket must exist. What it archived there would be hidden by the mount.

**Cause.** A bucket that is a folder made whatever was missing, and took a missing folder for an empty one.

**Fix.** A gateway never makes a folder outside `data`. It uses one only if it holds a bucket, or the file `quillway-history`, which `init` puts there. Otherwise every call fails,
which raises `archive_failing` with the command that begins a new bucket. The gateway then vouches for nothing, so signers keep their blocks.

The first fix only noted in `data/bucket` that the folder had been used, so a gateway whose `data` was new too still archived onto the root disk. That note now matters only for a
bucket inside `data`, and on a devnet, which sets `archive.create` so that its drills can erase a gateway with its bucket.

**Tests.** `TestAFolderThatHasGoneIsNotTakenForAnEmptyBucket`, `TestAFolderThatHasGoneIsNoticedByAGatewayWithNewData`, `TestInitMakesTheFolderForHistoryOrSaysHowTo`.

**Cost.** A bucket that is lost for good looks like a disk that is not mounted. So its gateway archives nothing until the operator makes and marks a new folder, and the signers' disks
fill meanwhile. A config that is written by hand needs that step too. Buckets that exist are used as they are.
