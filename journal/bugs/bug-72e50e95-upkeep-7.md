# A mistyped bucket became a folder on the gateway's own disk

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** `--history s3:/acme/main` made a local folder, and a descriptor that was fit for a keeper.
- **Cause:** Whatever was no S3 URL was a folder.
- **Fix:** `init` refuses a folder whose first part has a colon.
- **Test:** `TestAMistypedBucketIsNotTakenForAFolder`.
- **Cost:** None.
