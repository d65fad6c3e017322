# A partner's gateway with a copied bucket never archived

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** It raised `archive_failing` at its first segment.
- **Cause:** Any manifest of another key made it take the bucket for a listed gateway's.
- **Fix:** It withdraws the claim that it finds, and renames the bucket. A listed gateway of any release then claims its own bucket again. After 18 s with no claim, it writes. If a claim comes, it notes that in the object `shares-KEY`, and keeps out for good. An address in the claim would not do: two machines can use one path.
- **Test:** `TestAGatewayThatIsNotListedArchivesIntoACopyOfAListedOnesBucket` and `TestAGatewayThatIsNotListedKeepsOutOfASharedBucketEvenWhileTheListedOneIsAway`.
- **Cost:** Such a gateway archives nothing for 18 s after each start.
- **What failed:** A bucket whose listed gateways were all down looked just like a copy. [They must now answer too](bug-72e50e95-buckets-3.md).
