# Nodes that had each lost a different block waited for each other for ever

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** All nodes restarted, each with one flipped bit in another recent block. Each stayed below its own, and raised `heads_withheld`.
- **Cause:** No block is fetched until the anchors are judged, which takes the anchored head. Every node had that above its tip, and neither used it nor showed it.
- **Fix:** A node shows those heads to its peers, and uses them itself if no peer has them. The anchor's hash vouches for them. Blocks above the tip need not be served: the lowest node can always get its next block from one that is higher.
- **Test:** `TestNodesThatHaveEachLostADifferentBlockMendEachOther`.
- **Cost:** None.
