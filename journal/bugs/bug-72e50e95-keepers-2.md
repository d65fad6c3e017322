# A mistyped S3 prefix passes for an empty bucket in the last balances

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** The command gives no warning, and advises giving up final payments.
- **Cause:** In the fix of [guides-1](bug-72e50e95-guides-1.md), any `--bucket` ends the check for buckets that go further.
- **Open.** There was no time to try a fix. `checkBuckets` could compare each tip's end with that of the buckets which it was given.
- **Test:** `make open-bugs BUG=keepers-2`.
