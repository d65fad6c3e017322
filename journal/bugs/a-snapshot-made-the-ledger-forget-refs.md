# A snapshot made the ledger forget refs

**A ref was paid twice, 70% of the weight signed it, and the chain then stopped for good.** It happened in [the first run with 200 signers and quick blocks](../where-the-time-goes.md), after 9 million payments. No release had the window of refs.

## What we saw

Wallets were sending paid transfers again, since their gateways had fallen behind. Of 220 nodes, 172 accepted block 6,043. The other 48 refused it: "transfer 2: the sender has already paid or closed this ref". The chain went on until a region was frozen too. After a restart every node replayed that block, refused it, and stayed at 6,042.

## The cause

The ring of stubs gives memory back to the system below the oldest stub that is still needed. While a snapshot was being written, `firstNeeded` named the next stub that *the snapshot* needed, and left the state out. As the snapshot read its way through the window, each commit therefore wiped what it had read. The snapshot of block 6,000 was whole, and the running node had forgotten nearly every ref before that block.

All nodes write a snapshot at the same height and pace, so they forgot together. Those that refused presumably had no commit in the few tenths of a second that matter, or had not got that far. We did not check which.

It now names the older of the two. `TestNoRefIsForgottenWhileASnapshotReadsTheWindow` fails without that.

## Why no test found it

Memory goes back 524,288 stubs at a time, and no drill has that many refs. The one test of giving back had a snapshot that was slower than the window, and none that was quicker. The state root covers the hashes of the runs, not the ring, so it stayed right. And the pool asks the same ring, so nothing stood in front of it.

## A wrong guess

The nodes that refused were mostly the farthest from the producer, which had committed the parent before the proposal came. So we first suspected drafts over uncommitted parents. Replaying the real blocks on both kinds of draft, and 3 million refs through a moving window, found nothing. The clue was the time of the snapshot's files.
