# A dead keeper was not named

- **How it showed:** an old script that kills one keeper of two. Signers' disks filled, and their log and the doctor said that they waited for `[]`.
- **Cause:** with `copies` set, signers named the keepers that had no more than the copied height. With too few buckets that height is 0, and the dead keeper had archived something. The test's dead keeper had archived nothing.
- **Fix:** a keeper that counts as no copy is always named.
- **Test:** `TestWithSparesASignerReleases…`, with a keeper that died after some blocks.
