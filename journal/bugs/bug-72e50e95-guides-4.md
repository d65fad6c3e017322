# A bucket was not replayed if a gateway that was listed later had written to it

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The tip stayed at block 0, with a warning, and final payments were left out of the last balances.
- **Cause:** The replay first read every manifest, and a disk at the genesis trusts only the founding gateways.
- **Fix:** The replay takes any key's manifests. To trust gateways as the replay lists them would not do, since one may have written segments from before its listing. Every block still needs its certificate and its state root, and the anchors and the other tips are compared afterwards. A running gateway trusts as before.
- **Test:** `TestABucketIsReplayedWhoeverWroteIt` and `TestNoBlockIsReplayedWithoutItsCertificate`.
- **Cost:** Whoever has 70% of some retired signers' keys, and can write to the bucket, no longer needs a gateway's key to plant a fork there. Only the anchors and the other tips show such a fork.
