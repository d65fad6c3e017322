# One old hole kept a bucket's later payments out of the last balances

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** A surviving signer had the accounts past the hole, and both buckets had every block from there on. The operators were told to give those blocks up.
- **Cause:** Only a gateway could replay a bucket, and only its own. A rebuilt one begins at the genesis, so it stopped at the hole.
- **Fix:** `--bucket` has any node replay other gateways' buckets, each block from whichever has it. Segments are found by name, so a lost manifest hides no later one. A tip says how far its bucket goes, and `write` asks for that bucket before it speaks of giving up.
- **Test:** `TestADiskThatIsPastAHoleTakesTheLaterBlocksFromAnotherNodesBucket`, `TestBucketsWithDifferentHolesAddUp` and `TestALostManifestDoesNotPassForABucketsEnd`.
- **Cost:** One more flag, and one more field in a tip. An S3 listing stops at 100,000 segments, so after a lost manifest a larger bucket's end can be understated. The replay does not depend on that end.
