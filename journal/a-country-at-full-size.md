# A country at full size

Nothing had run on many machines since stripes took the place of the relay trees. One machine of 32 cores carries a country's rate with four signers, or 200 signers at a sixth of it, but not both: 200 signers with 40 million accounts need over 500 GiB, and over 100 cores in the surge.

## The questions, written before the runs

1. Do 200 signers in five regions, with 40 million accounts, carry 30,000 transfers a second and the surge through the faults of `bench/country`?
2. Do they hold 250,000 a second for three minutes, with 30% of the weight mute and a p99 under 4 s?

Each is tried with fewer signers first. The second waits until the first is answered.

## The room that they need

A machine has 4 GiB for each core, and about 24 GB of free disk. A signer holds 2.5 GiB of accounts. Ten minutes of a country are 20 million transfers, or 3.3 GB, beside 1.8 GB of snapshots.
So two signers share a machine of 4 cores, and the heaviest of each region has one to itself. At the ceiling a signer writes 7.3 GB and checks signatures on 2.5 cores, so no more than two fit a disk, and they need 8 cores.

## How the runs were made

`bench/country` played them, with its verbs `lay`, `start`, `play`, `audit` and `judge`, and `--signers 200 --producers 5 --gateways 15 --accounts 10000000 --idle-accounts 30000000 --connections 0`.
Gateways and the five loads had 8 cores each, and producers 4. The links had the round trips of `internal/lab/wan`, and no cap. Wallets in every region used all 15 gateways, so a wait includes their distance. The records are `country.jsonl` in `bench/results`.

What flatters the figures, or harms them:

- The machines were virtual, and those that we looked at had AVX-512 IFMA. Their hosts withheld up to a third of their cores, and half for a few. Their traffic went through tunnels, which took 0.2 to 0.8 of a core, in packets of 60 kB.
- The loads made bare requests on a few shared TLS connections, and checked one proof in 100. Real wallets, with a connection each, cost a gateway more.
- Every node was a lab node, so that it could lie, and so that a kill lost its unsynced writes. The chains were minutes old.
- Scenes follow each other on one network, so one can leave a backlog for the next.

**One timetable serves one machine and many.** The other way was `bench/measure --at` on a devnet, with a second timetable for `bench/scenes`. Then the script for many machines would first have run when they were already paid for.
The series of a load now has each kind of sender and the reads apart, since `load summary` would have read 100 million records again for each window.

## The first question: nearly

Each figure is the p99 of the scene's worst 30 s, in seconds, for all payments; in brackets is the worst kind of sender, which is nearly always the payer of 5,000 a second. A scene is met only if every kind meets it. A to C are all the runs that were made.

| Scene | Target | A: 20 signers | B: 200 | C: 200 |
|---|---|---|---|---|
| Calm | 3 | 2.80 (2.86) | 2.96 (**3.04**) | 2.93 (2.96) |
| Surge | 5 | 3.02 (3.06) | **8.06** (9.54) | 4.08 (4.51) |
| Storm of reads | 3 | 2.77 (2.81) | 2.85 (2.90) | |
| Its reads | 0.5 | **0.92** | **1.16** | |
| Reorg | 5 | 2.75 (2.78) | 2.85 (2.88) | |
| Silent producer | 5 | 4.80 (**5.60**) | **5.76** (6.27) | **6.46** (7.29) |
| Killed producer, late commitments | 5 | 2.78 (2.85) | 2.90 (2.94) | |
| The heaviest 30% frozen | 5 | 2.88 (2.93) | **7.42** (8.77) | 3.50 (3.57) |
| Restarts in turn, of half the weight | 3 | 2.78 (2.83) | 2.93 (2.94) | |
| A lost region | 10 | **45.3**, no quorum | 7.78 (8.10) | |
| It comes back | 10 | **27.4** | 4.48 (5.31) | |
| The lightest 30% mute | 5 | 2.96 (2.98) | **34.8** (36.6) | 3.33 (3.34) |
| 30% forging | 5 | 3.01 (3.06) | **9.41** (10.8) | 3.21 (3.25) |
| A stalling producer, with 30% and a gateway | 10 | 6.33 (7.17) | **14.8** (16.4) | 9.02 (9.54) |
| Two blocks, in a partition of 5 s | 10 | 8.13 (8.57) | 9.15 (9.73) | |
| Cold start: the longest wait | 60 | 20.6 | 39.4 | |
| Transfers; unconfirmed | | 19.7 million; 0 | 19.7 million; 0 | 10.7 million; 0 |

The nodes were ecca8497 in A, ab4ae765 in B, and in C 3c93b504 with the change of 784d54a3. C played only the scenes of payments that B had missed, and its fifth producer bid three times as much, so that it would win in the surge.
Reads failed only in A and B (3.5 and 1.8 million of 77), which had outages and a cold start. In C their p99 was 0.3 s in calm, and 1.5 s in the surge.
With 200 signers, a signer used 0.4 to 0.5 of a core in calm and 0.6 to 0.9 in the surge, in 3.4 GiB. The busiest gateway used 1.9 and 2.5 cores. **No role was short of cores.**

**The audits.** Each load's history was checked against one gateway, whose whole chain was replayed. None waited for the last blocks to be final. In A nine were clean, and the tenth, on a starved machine, was stopped unfinished. In C all five were clean.
In B eight were clean, and two failed. Each had the same single finding, that a signer had signed two blocks at one height. That signer was one of the forgers, in its scene, and nobody had told the audit. `audit --liars` now does.

### A winner that nobody had fed: mended

B's surge held until the fifth producer won an election. Only four can be standing, and gateways send the others nothing until they have won. So it had an empty pool and cold links, and at most a block's time.
Its first block had 66,000 transfers where 120,000 waited, gateways complained, and five hand-offs followed.

Now, after a block of over 16,384 transfers, signers elect such a winner only once its base block is a slack old. In C it won in the surge, took over one block later than the others did, and its first block had 115,000. There was no hand-off in the surge.
That is one election, and C also has dbd0e498, so the rest of C's gains cannot be put down to either. It costs such a winner 2 s of its tenure. Without the condition on the block's size it also changed the simulator's attacks at small loads, for no gain.
Raising the number of standing producers would only have moved the problem to the next bidder. At the ceiling it may not be enough: in D and E that winner's first block had half of what the blocks before it had, though those networks had collapsed already.

### Hand-offs for backlog breed more of them: open

Nearly every other miss is this. A block takes 0.7 s from its seal to a gateway, or 1.1 to 1.5 s when every honest signer is needed. So calm waits are only 0.1 to 0.7 s under the 3.5 s at which gateways complain.
A hand-off then stretches the interval by 0.6 s or more, and the successor's first block takes 1.5 to 2 s to be signed, since little of it was streamed ahead. So it is complained of too, even when it has carried three times the usual block.

- **The silent producer** cost two hand-offs in A, and four in B. In C the ring's next place was the silent winner's own, which cost one more second, and then came one for backlog.
- **In B's frozen scene** one block took 2.5 s, and four hand-offs followed.
- **B's mute scene began with 12 s of no quorum.** A signer of the lost region, with 0.6% of the weight, took 46 s to come back on a starved machine, and 29.7% went mute before that. Our timetable is to blame for that, but not for what followed:
  blocks of 4,000, 4,000, 26,000, 53,000 and 56,000 transfers, six hand-offs, and 34 s until the backlog had gone. That spilt into the forgers' scene, whose own waits were 3.1 to 3.3 s. The cold start shows the same slow climb.

What we would try next: spare a producer whose last block was well above the recent rate; skip the failed winner's own place in the ring; and open the window faster after an outage on links that have just carried the peak.

### The rest

- **A's lost region held 31.7% of the weight,** since 20 signers are more skewed than 200. So blocks rightly stopped. The scene now takes the heaviest region that leaves a quorum, which with 200 signers is the same one, with the busiest gateway.
- **The storm's reads** miss in its first two to five seconds, which we saw in A. Its loads begin at their full rate on new connections, so that is probably handshakes and TCP's slow start. After that no second's p99 in the storm's own loads was over 0.5 s. We left the scene as it was.
- In B and A, a fault meant for the acting producer could not fall on the fifth. It now can.

## The second question: no

With 40 signers, the lightest 30% mute, five gateways and five producers of 8 cores, larger TCP buffers, no Parquet, and 2 million active accounts among 40 (2daf9be7). The load was 98% batches over TLS, and rose over 8 s. **So 200 signers were not tried.** No run was audited.

| Run | Offered | The signers that were needed had | |
|---|---|---|---|
| D | 250,000 | 4 cores | Collapsed as the load reached its rate. Stopped after a minute, with waits of 27 s. |
| E | 250,000 | 8 cores | The same, with waits of 22 s after 44 s. |
| F | 150,000 | 8 cores | Blocks nearly kept up, but one took 1.8 s, and 18 hand-offs followed in 40 s. Waits reached 16 s. Stopped after 75 s. A first try was started too late for its loads, and measured nothing. |

**A wrong guess** was that D lacked cores: its slowest signers had 0.6 of a core idle. In E none had under 2, and it fell in the same way. With 24 of the 40 mute, all of the other 16 are needed, so the slowest sets the pace. There are two steps.

1. A block of 420,000 to 470,000 transfers took 1.8 to 2.4 s from its seal to a gateway. That is past the complaint, and eight or nine hand-offs followed in 20 s. In D most of it was before the lock. In E the slowest signer, on a starved machine, took nearly twice as long over its checks as most. Four of E's 20 heaviest signers had 2 cores or more withheld by their hosts.
2. **When the hand-offs end, it does not recover.** Blocks are signed in 0.7 to 1 s again, and every machine is a third to two thirds idle, yet blocks carry 100,000 to 150,000 a second. By then the producer's pool holds 800,000 to a million transfers that wait for a missing nonce, and little else.
   So the limit is how the missing transfers of 160 bulk senders get through the gateways. We did not find out whether the gateways' refusals or the load's retries are at fault. That is the first thing to look at.

## Not run

The whole of `bench/country` at full rate on one machine, 200 signers on one machine, the hour, 200 million accounts, links capped at 1 Gbit/s, and a start from an empty disk.
On four busy cores, with 4 to 10 signers at 300 to 1,000 a second, the scenes that were tried met their targets, but for the mute one of `--plan ceiling`, whose p99 was 7.0 s while the machine was compiling. We did not look into that.
