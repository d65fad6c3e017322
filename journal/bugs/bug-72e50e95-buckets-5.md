# A keeper that was away while heads were lost did not rejoin

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it shows:** It stays at its old height with `heads_missing`, even with `archive.lost` set and after a restart. Not every run shows it.
- **Cause:** Before a node skips heads, it needs a proof that the anchored chain holds its last block (`checkDescends`). That proof is made from the lost heads. A build that logged each try gave this reason for 29 of 30. A node whose last block has an anchor of its own needs no proof, which would explain the runs that pass.
- **Fix:** Now [every node keeps every hash](../every-hash.md), so any honest peer can make the proof. To waive it for blocks in `archive.lost` was rejected: the keeper would call its last few blocks final, though nothing shows that the chain kept them.
- **Test:** `TestALiarCannotHoldANodeByGivingItTrueBlocksShortOfAnAnchor`.
