# `/v1/status` told anybody the bucket's own errors

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The alarm `archive_failing` quoted the bucket's error, which can name its endpoint, its name or a local path.

**Cause.** The status gave each alarm's text as the operator sees it. Likewise, `unavailable` quoted a failed read of the disk with the file's path.

**Fix.** Clients get a fixed text in both cases. The log and the doctor keep the alarm's cause.

**Test.** `TestNoReplySaysWhereTheBucketOrTheDiskIs`.

**Cost.** None.
