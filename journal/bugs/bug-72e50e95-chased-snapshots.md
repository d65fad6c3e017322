# An empty node chased the snapshots of a quick chain

- **Found by** a model that tested old chains, and wrote none of the code.
- **How it showed:** With blocks of 50 ms, a wiped signer had no snapshot after 14 minutes, and had skipped old heads 21 times.
- **Cause:** The snapshot was gone before the 15,000 heads that lead to it had come. The next try skipped further, and threw those heads away.
- **Fix:** A fetch that has got some heads goes on from them to a newer snapshot, as one that has got some pieces did. That needs an offer by more weight than may lie.
- **Test:** `TestAnEmptyNodeKeepsItsHeadsWhenTheSnapshotGoesBeforeTheyHaveCome`. Without the fix its heads fall back from 1,884 to 996, and then to 100.
- **Cost:** None known.
