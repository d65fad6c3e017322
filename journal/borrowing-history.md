# Borrowing history

**The problem.** At 30,000 transfers a second, history grows by 650 GB a day, so only about three gateways of fifteen should keep it. The others told wallets that everything old was lost.
One that had jumped to a snapshot said so even of payments that were not yet final.

| Option | Verdict |
|---|---|
| Read a keeper's bucket directly | Not built. A gateway [believes no index that it has not compared with the blocks](auditing-indexes.md), so each would read all history once, and again at each merge. It would need credentials, and the bucket lacks the blocks that are not final. |
| The same, trusting the keeper's index | Not built. One liar could hide payments at every gateway that reads its bucket. |
| Pass the wallet's request on to a keeper | Not built. The answer would be the keeper's word, unchecked. |
| Fetch every skipped block that is not final | Not built. On Bitcoin that is an hour of blocks, or 17 GB, and it mends only the second half. |
| Ask the keepers, and check what they give | **Built.** |

A keeper answers from the same three tiers as it answers wallets, so recent blocks need no second mechanism. The borrower checks a head against its own history root, and a page of transfers against the head.

**What cannot be checked** is that a list is whole. So the borrower asks every keeper, and gives the union as far as all have looked. Going on without a silent keeper was considered, and refused: the silent one may be the
only honest one, and [signers make the same choice](keepers.md). The price is that one dead or stalling keeper stops old histories at every borrower, though not at the other keepers. Receipts by id go on.
A borrower never answers `not_found` about old blocks, since a wallet could pay again on that.

**Not measured:** how many old questions a borrower can answer. It has four calls open to each keeper, and a history takes two round trips, so with buckets 30 ms away expect some tens a second.
