# Final payments that only the buckets held were left out of the last balances

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** A site with 75% of the weight and both gateways' disks was lost. The rebuilt gateways stayed at block 0, and the tool offered only the balances of a signer that was behind.
- **Cause:** A node applies no block until it has judged every anchor. Some anchor is nearly always above the bucket's end, and nobody had its heads. The tool never opened a bucket.
- **Fix:** On a gateway, the tool first replays the bucket above the disk's last block, and checks each certificate and state root. The anchors are judged afterwards, as for any disk. To let a running node replay before it has judged them would weaken the defence against retired keys.
- **Test:** `TestFinalBlocksThatAreOnlyInABucketAreCounted`.
- **Cost:** A rebuilt gateway's tip takes as long as that replay, and a disk with room for it.
- **If every node lost `data` but no key,** the chain still could not go on. That was blamed on the defence against retired keys, but the buckets simply ended below the last anchor. Now [a bucket is a whole backup](../a-whole-backup.md). Test: `TestPaymentsResumeWithNothingLostWhenEveryNodeLosesItsData`.
