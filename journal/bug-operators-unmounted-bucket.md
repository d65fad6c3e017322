# A disk that was not mounted became an empty bucket

**How it showed.** A gateway started before the disk with its history was mounted. It made the folder again on the root disk, with no alarm, though the guide said that the bucket must exist. What it archived there would be hidden by the mount.

**Cause.** A bucket that is a folder made whatever was missing, and took a missing folder for an empty one.

**Fix.** The gateway notes in `data/bucket` that it has made the folder. If the folder is then missing, every call fails, which raises `archive_failing`. It cannot tell if `data` is new too, or if the bucket is the mount point itself.

**Test.** `TestAFolderThatHasGoneIsNotTakenForAnEmptyBucket`.

**Cost.** After a bucket's folder is lost for good, its operator must make it again.
