# With no right to delete, a bucket stopped being a backup

**K8. Found by** a model that read the journal of e266838b and wrote none of the code.

**How it showed.** With an earlier release's credentials, the tail stopped after 10,000 objects.

**Cause.** It stopped so that it could still be listed whole.

**Fix.** The tail is listed from near the last segment, so only objects that wait for a segment count. The gateway forgets those that it may not delete, and lists them again once it may. Snapshots stay daily meanwhile, which costs a restore only time.

**Tests.** `TestABucketThatRefusesDeletesStaysAWholeBackupAndIsTrimmedOnceItAllowsThem`.
