# A disk that was not mounted became an empty bucket

**How it showed.** A gateway started before the disk with its history was mounted. It made the folder again on the root disk, with no alarm, though the guide said that the bucket must exist. What it archived there would be hidden by the mount.

**Cause.** A bucket that is a folder made whatever was missing, and took a missing folder for an empty one.

**Fix.** The gateway notes in `data/bucket` that it has used the folder. If the folder is then missing, or empty as a bare mount point is, every call fails, which raises `archive_failing`.

**Still open.** A gateway whose `data` is new too has no note, and cannot tell a disk that is not mounted from a bucket that was lost with its machine. Refusing both would stop a gateway that
has really lost everything from archiving until its operator acts, while the signers' disks fill. No answer is wrong, and the hidden files are still there under the mount.

**Test.** `TestAFolderThatHasGoneIsNotTakenForAnEmptyBucket`. `TestAFolderThatHasGoneIsNoticedByAGatewayWithNewData` shows what is open.

**Cost.** After a bucket's folder is lost for good, its operator must delete `data/bucket`.
