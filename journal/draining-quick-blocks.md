# Draining a backlog with quick blocks

**The problem.** [At full size](where-the-time-goes.md#what-is-in-the-way), a partition of 10 s left a longest wait of 39 s, and a surge a p99 of 33 s, though every machine had cores to spare. This page has the way of the data. The rules for hand-offs changed in the same days, and so did the load, so **no whole run below shows one change alone.**

We played partitions on six busy cores, with 4 signers in five regions at 10,000 to 13,000 a second, and printed each block beside the pools, the outboxes and the wallets' tries. Each trace showed the next cause.

## What each trace showed, and each change gained

"In the model" is `internal/blocks/pipeline_test.go`: signers 100 ms away that check 90,000 a second, after a load of 30,000.

| What we saw | Change | By itself |
|---|---|---|
| Blocks of 4,096, 0, 0, 4,096. The window held 400 ms of the pace, and 250 ms for spare transfers, since a short slack halved the allowance for distance too. A report takes about 320 ms. | The trip comes on top of the lead. | In the model, the first 2.5 s carry 61,000 a second for 47,000. Spare transfers then reach 89,000 for 65,000, and owed ones 90,000 for 86,000. The slowest block takes 1.05 s for 0.7. |
| A turn's first block took all that the window allowed. | A block has 8,192, or twice the pace in its time. | In the model the first blocks have 8,192 for 12,000, and the first 2.5 s carry 53,000 for 47,000. |
| For ten seconds after an outage, blocks came two or three a second. Each of the 14 that it had held up doubled the estimate of the votes' time. | They count as one. | Blocks are first 153 ms apart, for 550. |
| Gateways forwarded 50,000 to 110,000 a second while blocks took 10,000. They sent the whole outbox again each second, and after each hand-off. | Only if its oldest has not moved for 250 ms. | Nothing, since the oldest did not move. With the next row, 62,000 to 124,000 a second fell to 8,000 to 66,000, which includes the load. |
| The oldest payments were confirmed last. One that a wallet took to a second gateway went to the back of that lane, and one that its own gateway sent again lost its age. | Both keep their places. | With the next three rows: the longest wait fell from 16.6 and 21.0 s to 14.6 twice, at a rate that was 15% lower. |
| Gateways' turns went by the age at the producer, which after an outage says only whose link came back first. | They go by the length of the backlog. | Reasoned, and not timed. |
| To give a draft back went through the whole pool: 70 ms of a core at about 130,000. A successor does so just before its first seal. | It goes through what was taken. | Two steps at most for each of those. |
| Every wait of a backlog was woken by every block, as suits 2 s blocks. | Only by its own. | Not timed. Waits had been 15% of a gateway. |
| Blocks ran empty while wallets paused. Gateways had cut their queues to 1.6 s as soon as an outage was 0.8 s past. | The outage's wait comes on top, and shrinks. | Refusals fell from 19,900 to 3,400, in one pair. |
| The first turn after a partition failed. Signers' links to each other were not yet back, so parcels were lost. Nodes gave the stream up at 375 ms, asked for its parcels at 400, and fetched a block that only its producer had. | A new link is sent what it missed. A stalled stream goes on beside the fetch. | That turn failed in four runs of four before, and in neither of two after. |
| Wallets that asked again got no proof, and fetched each receipt from the disk. Memory held 200,000 transfers, which is 2 s of a drain. | It holds 16 s, up to a million, which takes about 330 MB. | Small: proofs missing fell from 379,000 and 491,000 to 358,000 to 423,000. But the load had collapsed in all those runs. |

A cautious producer of quick blocks now goes by votes, and no longer by each signer's reports. Quick blocks are sealed before far signers can report on them, so that rule had nobody to wait for.

**Deleted:** turns by age (`lagsNext`), the scan of the pool in `Rewind`, counting waits from the end of a stall, and giving a stalled stream up.

## Together

One machine of 32 cores with no IFMA, 7 signers and 5 gateways in five regions, 30,000 a second, not audited. The old program is 7d3fcb46.

| Scene | Old | New |
|---|---|---|
| A surge to 90,000, three runs: p99 | 6.27, 0.70, 0.75 s | 0.72, 0.63, 0.72 s |
| A partition of 10 s, one run: the best three seconds of blocks | 88,000 a second | 114,000 |
| The same: longest wait; hand-offs | 15.3 s; 4 | 15.2 s; 2 |
| Every node killed for 6 s, one run: longest wait; hand-offs | 14.4 s; 6 | 13.2 s; 3 |
| 400,000 offered to 4 signers for 8 s, one run: carried; hand-offs | 211,000; 2 | 233,000; 1 |

An earlier pair had only the first, second, fourth and ninth rows of the table above, and hosts that withheld 30% of the cores in some runs. There the partition's longest wait was 18.5 s for the old and **20.9 s for the new**, whose cores were the ones withheld. The surge's p99 was 8.5 s and 0.8 s, with the old one's withheld.

On six cores, with 4 signers at 6,000 a second, one audited run each of `bench/quick partition` and `power` was clean, with longest waits of 11.6 and 15.8 s. With 2 s blocks, at 15,000 a second, a silent producer gave a p99 of 3.19, 3.78 and 4.19 s before, and 3.50, 3.66 and 3.88 s after.

With 30 signers on machines of their own, one partition's backlog was gone 5.5 s after it healed, at up to 168,000 a second. The three regions whose loads kept to their plans saw longest waits of 12.9 to 14.3 s. The other two loads ran 11 to 14 s late themselves, and saw up to 44 s.

## Wrong guesses, and what was not built

- **We first took the window for the whole cause,** and thought that it could never carry more than the load before it. The model shows that it grew, only slowly. On full cores that change alone gained nothing.
- **Going by votes alone** would need no reports. But a slow disk would then look like a queue, and shrink blocks to nothing.
- **Simulated time at 20,000 a second** took two and a half minutes for a run, and showed only the spacing after an outage.
- **Proofs for transfers that were confirmed long ago** stay out of replies, so that a sender cannot choose what its request costs.
- **Gateways still check pledges' certificates,** which is one pairing a block. They are sent no locks'.
- **What a producer drops later in its turn** [still comes a run at a time](bugs/queued-never-sent-again.md). An honest one drops nothing until its pool is full.

## What is in the way

- **The first two seconds after a partition** carry little more than the load, while links come back and the pace rises.
- **Gateways work hardest in the outage itself,** at up to twice their calm load. Reads are refused and tried again about seven times each, and questions for the status wait for signers.
- **400,000 offered** fills 28 of 32 cores, of which the load takes 4.5. So 250,000 is still missed, for [the processor](overload-among-quick-blocks.md#what-is-in-the-way).
