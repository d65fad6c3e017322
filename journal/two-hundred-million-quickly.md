# Two hundred million accounts with quick blocks

**The question.** That size had only been run with 2 s blocks. With 50 ms a snapshot is due every 100 s, and a pause of a few hundred milliseconds shows. Do snapshots make calm's tail, and do nodes still come back?

`bench/recovery --net="--quick --block-interval 50ms --bucket FOLDER"` ran on a quiet machine of 32 cores, with 30,000 ref transfers a second among 3 million scattered accounts. Its four nodes shared one disk, with no distance between them, and the bucket was in memory.
Each figure is **one run**. Both audits were clean, over 8.8 million transfers each, and the load was under 12 ms late.

| | Measured | Target | With 2 s blocks, earlier |
|---|---|---|---|
| Calm's p99 | 365 ms | | 2,159 ms |
| The worst 10 s of a snapshot, over that | 58 ms | 300 ms | Up to 320 ms |
| Confirming after every node loses power | 18.8 s | 30 s | 15 to 17 s |
| A signer is back from an empty disk, at 1 Gbit/s | 102 s | 120 s | 77 to 88 s |
| A signer's memory; a gateway's | 12.5; 13.3 GiB | 15; 20 GiB | 12.7; 13.5 GiB |
| A node's snapshots | 9.0 GB | 10 GB | 8.8 GB |

**Nothing broke, so nothing was changed.** Snapshots were being written for over half of the calm, and had three of its twelve worst seconds. The worst, at 535 ms, came before the first.
The empty signer's snapshot was replaced while it fetched, and it moved on to the newer one. It then took 13 s to become active, and 12 s more to reach the tip.

**Where it ends.** A network's first snapshot writes every key, and took 99 s of its 100. With a few more accounts the second is skipped, which only makes one restart replay twice as much. The next took 16 s.
Calm's 365 ms is high for a network with no distance: it was 96 ms with 30,000 accounts at 1,000 a second. We did not trace it.

**Not run** at this size: 100 ms blocks, a crash of one signer, and more than five minutes of load.
