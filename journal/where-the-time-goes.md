# Where the time goes, with 200 signers and quick blocks

One machine of 32 cores is full with 30 signers at 30,000 a second, and with 200 signers at any rate ([cheap blocks](cheap-blocks.md)). So every figure for quick blocks has measured that machine, and not the design.

## The questions, written before the runs

1. With a machine for each of 200 signers, 15 gateways and 5 producers in five regions, what does a country's wallet wait with 50 ms blocks, beside the limit that distance sets? Which stage of a block, and which role, has the rest?
2. What gives way first in the surge, and in each of the third target's faults?
3. After the changes that those answers lead to, what have they gained?

A rehearsal on 19 small machines comes first, since no script has yet run on more than one. A later question is for one machine: our quiet one has no IFMA, so does one of 32 cores that has it meet `bench/quick`'s rows `calm` and `200-signers`?

## What makes a run cheap and telling

- **One verb.** `bench/country play` founds the network, and plays each plan as an act with loads of its own. An act begins when every machine finds its nodes at the tip with no backlog, so one collapse no longer spoils later scenes, and nobody passes a time to start at. That deleted the verb `start`, and `--start`.
- **Near wallets.** Each region has a load, whose wallets use that region's gateways (`load --homes`). The east has the gateway with a quarter of the traffic, and so 36% of it.
- **A line for each block,** at the level `debug`, has its stages at that node and whose vote made each quorum. One payment in 100 is kept with its block's height, so a wait can be cut at that block's stages.
- **Each machine measures itself** (`bench/meter`): processor time by program, time queued for a core, stolen time, packets, disk, and its clock's error. `bench/where` turns all that into the tables below. They deleted `bench/gather`, and a watcher's process for each node.
- **`--shipped`** runs signers and gateways without the lab's disk and sockets around them.

## The first run: ceba18cf

`bench/country lay --quick --shipped --signers 200 --producers 5 --gateways 15 --accounts 1000000 --idle-accounts 39000000 --scatter --connections 0`, with the country's mix, refs, and four proven reads for each payment.
Each node had a virtual machine with IFMA: 3 cores for a signer, and 6 for the ten heaviest; 6 or 8 for a producer or a load; 8 for the busiest gateway, and 4 for the others. [All its tables](../bench/results/where-ceba18cf.md) are kept.

**What was less than the target, or unlike it:** 40 million accounts, of which a million paid, and not 200 million. Bare requests on a few shared connections. Packets of 60 kB, and no cap on links. The traffic went through tunnels, which took 0.9 to 1.6 cores of each machine and added 1.6 ms to a median round trip, and 17 ms to one in 100.
Hosts withheld 3% of the median signer's cores, and up to 41%; one producer lost 44%. Each scene is one run.

### Calm, at 30,000 a second

**The typical payment took 543 ms against a limit of 428, and the slowest 1% took 1,386 against 482.** The p99 of the worst 30 s was 1.30 s; the target is 0.7.
The limit is distance alone. It takes the lab's round trips, the real weights, and the gateway and producer of each sampled payment. It adds the way to the producer, the wait for a seal every 50 ms, one trip for the head and three votes of 70%, and no work.

| A payment, in ms | Typical | Its limit | Slowest 1% | Their limit |
|---|---|---|---|---|
| From due until its block's seal begins | 133 | 86 | **717** | 157 |
| Sealing | 7 | 0 | 35 | 0 |
| Until its gateway has the certificate | 383 | 343 | 546 | 325 |
| Until that has committed | 6 | 0 | 10 | 0 |
| Until the wallet knows | 12 | 0 | 78 | 0 |
| **In all** | **543** | 428 | **1,386** | 482 |

| From the seal, in the median block | Half | 90% | Last | 70% of the weight | Its limit |
|---|---|---|---|---|---|
| Signers have the head | 67 | 116 | 279 | 100 | 95 |
| have the body | 122 | 142 | 256 | 129 | 95 |
| have checked it, and have it on disk | 139 | 160 | 821 | 146 | 95 |
| have locked | 168 | 222 | 365 | 206 | 190 |
| have signed | 278 | 327 | 438 | 310 | 280 |
| Gateways have committed it | 385 | 435 | 456 | 385 (half) | 330 |

A signer that is too late for a vote casts none, so the last of one row can be later than the last of the next.

| A signer, from the seal until it has signed | The 90% nearest their limit | The rest |
|---|---|---|
| Waiting for the body | 122 | 142 |
| Computing | 11 | 22 |
| On disk, or waiting for the parent to be | 8 | 41 |
| Waiting for others' pledges and locks | 148 | 116 |

| Cores, in the median machine | Has | The node computes | Its kernel time, mostly sending | The tunnel | Idle | Stolen | Disk busy | MB/s out |
|---|---|---|---|---|---|---|---|---|
| A signer | 3 | 0.48 | 0.15 | 0.90 | 1.44 | 0.10 | 4% | 10 |
| A teller | 6 | 0.73 | 0.28 | 1.49 | 3.39 | 0.23 | 5% | 37 |
| The producer | 6 | 0.98 | 0.28 | 1.36 | 3.37 | 0.16 | 1% | 9 |
| The busiest gateway | 8 | 2.03 | 0.63 | 1.57 | 3.14 | 0.87 | 6% | 56 |
| Another gateway | 4 | 1.27 | 0.37 | 1.21 | 1.13 | 0.13 | 4% | 15 |

**Machines mostly wait, and for distance.** The votes are within 15% of their limit, and the pledges hide the body's spreading and checking. Of a signer's 0.6 of a core, links and the relay take 32%, the state root 14%, ed25519 11% and BLS 9%.

**The last signers were last because their hosts starved them.** The last tenth had 18% of their cores stolen, against 4% for the quicker half, and no more work. In calm no block waits for them.

**The slowest payments were slow before the seal,** and for four reasons:

1. **Hand-offs that nothing called for.** One gateway, 215 ms from the producer, saw a wait of 0.98 s and complained alone. The hand-off cost 0.7 s, went to a starved producer, and led to another. Those 4 s held 98% of the slowest 1%; without them the p99 was 0.78 s. The second calm act had such a hand-off too, and so did the calm part of both scenes of a failed producer.
2. **The link to the producer paused,** which we take to be where that 0.98 s came from. [BBR does that every 10 s](bbrs-pause.md).
3. **An election** left 390 ms between two seals.
4. **Blocks came every 96 ms,** and not 50. The least time of a block was taken over all producers, so a producer's own blocks seemed to queue. That is 23 ms of the typical wait.

### At the limit, and through faults

| Scene | p50 | p99 of the worst 30 s | Target | What gave way |
|---|---|---|---|---|
| Calm, 6,000 a second | 0.51 s | 0.74 s | | |
| Calm | 0.54 s | **1.30 s** | 0.7 s | See above |
| Calm, while a snapshot went to the buckets | 0.56 s | **1.38 s** | 0.7 s | That, and gateways with 0.7 of a core idle |
| The surge | 8.0 s | **82 s** | 2 s | Gateways |
| A killed producer | 0.57 s | **2.80 s** | 2 s | Seals paused for 0.97 s. The rest was batches at gateways that were behind. |
| A silent producer | 0.58 s | 1.43 s | 2 s | Seals paused for 0.73 s |
| The heaviest 30% frozen | 6.0 s | **31 s** | 2 s | Hand-offs |

- **The surge filled the gateways of 4 cores,** of which the tunnel took 1.2. That size was our mistake, but the collapse was the product's. Such a gateway spends a fifth of its time on its own clients, and 25 to 40% on the archive of everybody's payments. It fell 1 to 4 s behind the chain, and wallets then sent everything twice. Gateways complained of the producer, 16 times in 70 s, while signers still signed in 320 ms. When the load gave up, 674,000 wallets had no answer.
- **Frozen, all 193 others are needed,** and five starved machines were last in 70% of the blocks. A block took a steady 1.1 to 1.3 s, which alone would meet the target. But gateways complain at 0.8 s, each hand-off left a gap of 1.2 to 1.9 s, and blocks carried two thirds of the load.
- **Then [a ref was paid twice, and the chain stopped for good](bugs/a-snapshot-made-the-ledger-forget-refs.md).** So the lost region, the partition and the power cut were not measured, and **no audit was run.**

## The second run: adbeae7f

Since the first: [links no longer pause](bbrs-pause.md), blocks come every 50 ms, [a signer sends fewer frames](fewer-frames.md), [hand-offs are shorter and gateways slower to complain](shorter-and-rarer-hand-offs.md), and the archive yields to a gateway that is behind.
The command and the machines were the same, but every gateway had 8 cores. **The hosts were busier:** they withheld 8% of the median signer's cores and up to 64%, half of one producer's throughout, and often a quarter of another's. So the two runs are no fair test of any change. [All its tables](../bench/results/where-adbeae7f.md) are kept.

| Scene | First run | p50 | p99 of the worst 30 s | Longest | Late seconds | Target |
|---|---|---|---|---|---|---|
| Calm, three times | 1.30, 1.38 s | 0.58, 0.59, 0.55 s | **3.77, 2.27, 1.54 s** | 8.0, 2.8, 2.0 s | 1.7, 0.7, 0 | 0.7 s |
| A killed producer | 2.80 s | 0.57 s | 1.63 s | 1.95 s | 0 | 2 s |
| A silent producer | 1.43 s | 0.56 s | 1.08 s | 1.66 s | 0 | 2 s |
| The east is frozen; it is restarted | | 0.65; 0.66 s | **12.1 s;** 2.6 s | 16; 6.7 s | 0.9; 0.6 | 3 s |
| Every node is killed for 10 s | | 27 s | 63 s | **68 s** | Over 57 | Longest 40 s |
| A real partition of 10 s | | 12 s | 30 s | **39 s** | **Over 36** | Longest 13 s |
| The heaviest 30% frozen | 31 s | 16 s | **33 s** | 39 s | **Over 37** | 2 s |
| The surge | 82 s | 5.8 s | **33 s** | 48 s | **62** | 2 s |

All 15.2 million payments were confirmed. Of 53 million reads, 2.7 million failed, nearly all in the outages. After the kill the loads themselves ran up to 36 s late, which counts in those waits. That kill kept the page cache, so it is no test of syncs. **The five audits were clean.** Each replayed all 16.5 million transfers from another gateway, and checked one region's histories. The run had snapshots, repeats of paid transfers and restarts, as the first had when it paid a ref twice.

### Calm, the third time

| A payment, in ms | Typical | Its limit | Slowest 1% | Their limit |
|---|---|---|---|---|
| From due until its block's seal begins | 108 | 76 | **751** | 157 |
| Sealing | 9 | 0 | 117 | 0 |
| Until its gateway has the certificate | 416 | 350 | **699** | 322 |
| Until the wallet knows | 13 | 0 | 57 | 0 |
| **In all** | **547** | 425 | **1,625** | 478 |

| From the seal, in the median block | Half | 90% | Last | 70% of the weight | Its limit |
|---|---|---|---|---|---|
| Signers have the head | 81 | 125 | 2,942 | 103 | 95 |
| have checked the body, and have it on disk | 157 | 214 | 3,511 | 169 | 95 |
| have locked | 199 | 237 | 766 | 219 | 190 |
| have signed | 308 | 358 | 851 | 337 | 278 |
| Gateways have committed it | 416 | 472 | 533 | 416 (half) | 332 |

Up to the 90%, a signer spent 135 ms waiting for the body, 14 computing, 11 on disk and 159 waiting for others' votes. It used 0.72 of a core and 0.19 more in the kernel, beside the tunnel's 0.90, and sent 6,400 packets a second: no more than for half as many blocks before. So a block of 1,500 transfers costs one of 200 signers 46 ms. The last tenth had 32% of their cores stolen, and the quicker half 6%.

**Twice the blocks gained nothing here.** The wait before the seal fell by 25 ms, and the votes took 33 ms longer on machines that were busier. We did not try 100 ms blocks on these machines; the first run nearly had them.

### What is in the way

1. **One slow producer costs a lap of hand-offs.** In the three calm acts the producer changed 13, 11 and 3 times, counting the warm-up. Nearly every run of changes began at a producer with a quarter to a half of its cores stolen. A hand-off leaves 500 to 750 ms between two seals, since the blocks in flight are dropped. The successor's first block is then 10 to 30 times the usual size, and takes 600 to 800 ms, so gateways complain of it too. Payments that were due over 1.5 s from any change had a p99 of 1.24, 0.73 and 0.81 s. Try: keep the blocks in flight when the old producer is alive; give a successor its first second free of complaints; and let a producer that has lately failed lose elections and its place in the ring.
2. **A backlog drains slowly, for the same reason.** Seals resumed 2 s after the partition healed, but about 20 hand-offs followed, with gaps of over a second. The surge had about 40, though the median signer had 0.6 of a core idle and every gateway 3. With no hand-offs its blocks, at 640 ms from seal to gateway, would have been within the target.
3. **Frozen, the most starved signer sets the pace.** Some had 58% of their cores stolen and were seconds behind when the others froze, so the first block took 6 s. This scene needs machines that have their own cores, and we had none.
4. **A lost region costs the chain nothing,** with no gap over 170 ms. But the east's wallets waited 12 s. We take that to be because they try their region's other two gateways first, and those were frozen too. A second try should go to another region. The loads choose as the clients do, by distance; the clients themselves were not run.
5. **After the kill,** half of the nodes had opened their data in 6.6 s and the last in 17.7 s. A cold start waits for that last one, so blocks resumed 20 s after the restart, which meets the target of 30 s. The backlog then took 45 s.

**Not run:** 200 million accounts, a connection for each wallet, packets of 1,500 bytes (but for [one link](bbrs-pause.md)), capped links, liars, and a power cut that drops unsynced writes.

**One machine with IFMA gave no answer.** On two borrowed machines of 32 cores, one with IFMA, hosts withheld a third of the busy time. `bench/quick calm` had a p99 of 15 and 13 s, in one audited run each, and the load itself ran as late as that.

**The audit** took 23 ms for each quick block in the first rehearsal, twice its processor time. It now waits for no core that has taken no work, and took 15 ms in the second, on other machines. It needs no signers, so their machines can go first.

## The third run: 30 signers, on machines that are not full

**The question, written before the run.** [Hand-offs no longer breed](shorter-and-rarer-hand-offs.md), a backlog is cut into moderate blocks, and a wallet's second try leaves its region. Does that cure the calm tail, the surge, the lost region and the drain after a partition? One machine of 32 cores is full at 30,000 a second, so it cannot say. The smallest network that can has 30 signers, 5 producers, 10 gateways and 5 loads, each on a machine of its own.

The command was the first run's, with `--signers 30 --gateways 10` and no idle accounts. Signers had 3 or 4 cores, and the rest 8. Hosts withheld 5 to 12% of the median signer's cores, and often 60% of one producer's and of one or two gateways'.
We restarted every node three times, on newer code. Each figure is one act's p99 of the worst 30 s, with its longest wait in brackets, in seconds.

| Scene | Second run, 200 signers | 8eab9d70 | 6326f7c8 | 62c443ba, with the pool of a8b58a69 | a8b58a69 |
|---|---|---|---|---|---|
| Calm | 1.54 to 3.77 | **2.37** (2.7); 0.59 (0.9) | **0.72** (1.1) | **0.91** (1.5) | |
| The surge | 33 | 1.42 (2.6) | | | |
| A killed producer | 1.63 | 0.95 (1.6) | | 1.81 (3.0) | |
| A silent producer | 1.08 | 0.93 (1.3) | | | |
| A lost region; its return | 12.1; 2.6 | 1.70 (2.8); 1.73 (4.1) | | | |
| The heaviest 30% frozen | 33 | **3.18** (5.2) | | 0.98 (1.2) | |
| A partition of 10 s | 30 (39) | 50 (**59**) | 61 (**68**) | 25 (**37**) | 19 (**44**); 16 (**21**) with a quarter of the reads |

**The surge, the lost region and the frozen signers no longer collapse.** The surge had no hand-off, and the frozen scenes none while the signers were frozen. The lost region was the west, which has half of the east's traffic.
**The five audits were clean,** over 24 million transfers. At 6326f7c8 the loads gave up on 22,761 payments in the partition. One more partition is left out, since we cut the network before its loads had begun.

The tails had these causes:

1. **A successor's first bodies were late.** That was all of the 2.37 s. A starved producer lost its turn, and its successor had never led. Heads came in 65 ms, but bodies in over 600, since its links were in TCP's slow start. Then 35 nodes fetched the whole block from it, and the job went back to the starved producer. Now that producers on standby keep their links warm, two successors' first bodies came in 75 to 125 ms.
2. **The ring gave the job to a producer that was 2 s behind the tip,** which left a gap of 1.45 s. That was the worse scene of a killed producer; the kill itself left 0.75 s. Such a producer now resigns.
3. **Starved gateways.** In acts with no hand-off, most slow payments had first gone to a gateway with 60% of its cores stolen. In the surge one fell 2 s behind, and its wallets' second tries took 1.4 s in all.
4. **The partition measured the load, and we first blamed the gateways.** The backlog was in the chain 5 to 9 s after the heal, but a slow wallet heard of it 39 s later. Histories showed 10 to 25 s between one try and the next. A profile showed 360,000 goroutines in the queue for the lock of one context. With many contexts, the frozen scene's tail went too.

| A partition, at a8b58a69 | East | West | Europe | India | Asia |
|---|---|---|---|---|---|
| The load's own lateness, p99 | 14.3 s | 0.4 s | 0.4 s | 11.4 s | 0.7 s |
| Its longest wait | 44 s | 12.9 s | 13.3 s | 29 s | 14.3 s |

So a load that keeps to its plan sees about the target of 13 s, and one machine of 8 cores cannot always play a region's wallets through an outage. Its 100,000 open reads had up to 200,000 further tries, which now count against that bound.
**What failed:** letting the load's signer run without yielding, and huge pages on the loads' machines. With both, the east's load was as late as before, so we kept neither.

## The fourth run: the final code

**The question, written before the run.** Do those gains hold with 200 signers and 40 million accounts? And what happens in the two faults that no run of that size has had with quick blocks: a power cut that drops unsynced writes, and 30% of the weight forging?

This was 52a08415, with the second run's command and machines, and 8 cores for every producer and load. Signers kept their data on a disk that a power cut could reach. [All its tables](../bench/results/where-52a08415.md) are kept.
**Calm and a failed producer are near their targets. Every other scene missed,** some through the network and some because our loads could not keep to their plans. A load's lateness counts in its waits.

| Scene, one act each | Second run | p50 | p99 of the worst 30 s | Longest | Target | The loads' own lateness, p99 | Stolen from signers: median (most) | From gateways |
|---|---|---|---|---|---|---|---|---|
| Calm | 1.54 to 3.77 s | 0.55 s | **1.00 s** | 1.2 s | 0.7 s | 0.05 s | 9% (57%) | 8% (23%) |
| Calm again | | 0.56 s | **0.90 s** | 1.5 s | 0.7 s | 0.1 s | 8% (57%) | 11% (55%) |
| A killed producer | 1.63 s | 0.57 s | 1.58 s | 2.0 s | 2 s | 0.3 s | 9% (62%) | 12% (48%) |
| A silent producer | 1.08 s | 0.57 s | 1.17 s | 2.3 s | 2 s | 0.1 s | 8% (58%) | 17% (54%) |
| The east is frozen; it is restarted | 12.1; 2.6 s | 0.89; 1.01 s | **19.7; 22.5 s** | 43; 27 s | 3 s | The east's 20 s | 6% (64%) | 4% (57%) |
| The same, for the other four regions | | | 1.25; 1.78 s | 1.8; 2.3 s | | 0.2 s | | |
| The heaviest 30% frozen | 33 s | 12 s | **28 s** | 39 s | 2 s | 3 to 25 s | 7% (59%) | 11% (55%) |
| The surge | 33 s | 0.80 s | **79 s** | 84 s | 2 s | The east's 78 s | 8% (61%) | 10% (59%) |
| The surge again, with one read for each payment | | 0.74 s | **2.22 s** | 4.2 s | 2 s | 0.6 s | 7% (57%) | 9% (51%) |
| A real partition of 10 s | 30 s | 9.6 s | 20 s | **28 s** | Longest 13 s | 3 to 19 s | 7% (62%) | 6% (52%) |
| A power cut of 10 s, with one read for each payment | 63 s | 40 s | 65 s | **81 s** | Longest 40 s | 35 to 49 s | | 8% (47%) |

The power cut dropped the unsynced writes of all 200 signers. Gateways and producers were only killed, since their data did not fit on such a disk.
All 17.9 million payments were confirmed. Of 45 million reads, a million failed. **The five audits were clean.** Each replayed all 20.7 million transfers from another gateway, and checked one region's histories.

**Three more calm acts came first, and are left out.** In two, most loads were not ready in time, since they now survey the gateways first; they get 15 s for that now. In the third the east's load ran 10 s late, with 37% of its cores stolen, and the other regions' p99 was 0.97 s.
We replaced that machine, and lost its histories of those acts. The repeats used up the time for a third whole calm act, and for the liars.

### Calm, the worse act

| A payment, in ms | Typical | Its limit | Slowest 1% | Their limit |
|---|---|---|---|---|
| From due until its block's seal begins | 101 | 75 | **350** | 155 |
| Sealing | 8 | 0 | **107** | 0 |
| Until its gateway has the certificate | 424 | 351 | **532** | 325 |
| Until the wallet knows | 12 | 0 | 70 | 0 |
| **In all** | **545** | 426 | **1,059** | 480 |

| From the seal, in the median block | Half | 90% | Last | 70% of the weight | Its limit |
|---|---|---|---|---|---|
| Signers have the head | 71 | 169 | 3,622 | 109 | 95 |
| have checked the body, and have it on disk | 158 | 359 | 4,199 | 168 | 95 |
| have locked | 211 | 261 | 1,413 | 229 | 190 |
| have signed | 324 | 367 | 1,873 | 342 | 278 |
| Gateways have committed it | 419 | 454 | 461 | 419 (half) | 348 |

| Cores, in the median machine | Has | The node computes | Its kernel time | The tunnel | Idle | Stolen | MB/s out |
|---|---|---|---|---|---|---|---|
| A signer | 3 | 0.72 | 0.18 | 0.94 | 0.94 | 0.27 | 11 |
| A teller | 6 | 1.01 | 0.32 | 1.60 | 2.85 | 0.46 | 37 |
| The producer | 8 | 1.66 | 0.38 | 1.58 | 4.04 | 0.54 | 18 |
| The busiest gateway | 8 | 2.21 | 0.55 | 1.67 | 3.24 | 0.54 | 55 |
| Another gateway | 8 | 1.63 | 0.51 | 1.54 | 3.98 | 0.93 | 17 |

The typical payment is as it was, and the tail is shorter by half a second or more. Each calm act had one hand-off, and it led to no other. The second run's had 3 to 13 changes of producer.

### What is in the way now

1. **Calm has 100 ms of room, and one pause uses it up.** In the first act, 97% of the slowest 1% fell in 2 s, when the producer's seals were slow and it lost its turn. In the second, 89% went through Asia's gateways, one of which had 60% of its cores stolen. A second with neither has a p99 of about 0.6 s.
2. **Frozen, the network still collapses.** Seven starved signers were 4 to 6 s behind when the others froze, and then each was needed. One block took 8.9 s, and most of the next ones 3 to 6 s. The producer changed three times in the 25 s, with gaps of 2.6 to 7.9 s between seals. With 30 signers, of which none was that far behind, the p99 was 0.98 s. So a signer needs slack to catch up with, and a slow quorum still costs producers their turns.
3. **A cold start waits for its slowest member.** Half of the signers had opened their data in 7.3 s, 90% in 10.1 s, and the last, with 46% of its cores stolen, in 34.8 s. Blocks resumed 37 s after the restart, against a target of 30 s. Seven signers then warned that they were "no longer waiting" for that last one. We take it that active signers had answered them, so the warning misleads.
4. **A producer that has just come back can still win an election.** It stopped declining for a moment while it was behind, sealed nothing, and left a gap of 1.1 s. That, and not the kill's gap of 0.9 s, was the killed producer's tail.
5. **The surge fills the signers.** The median one had 0.66 of 3 cores idle, blocks came every 73 ms, and the votes took 570 ms. Its three hand-offs left gaps of under 0.5 s.
6. **One machine cannot play the east.** Its load has 36% of the traffic, grew to 7 GB, and fell behind its plan in every large fault. These machines touch fresh memory at 0.3 GB/s. Counting a read's further tries did not cure that. So the lost region, the partition and the surge with all its reads are **not yet fairly measured at this size,** and we cannot say how much of their waits is the network's.
   The chain itself had no gap over 0.4 s while the east was frozen, and one of 11.6 s for the partition, which three hand-offs followed where there had been 20. The next run needs three loads for each region.

**Not run:** liars, 200 million accounts, a connection for each wallet, packets of 1,500 bytes, and capped links.

## The fifth run: three loads for each region

**The questions, written before the run.** The load now keeps its plan on one machine, and each region gets three. What do calm, the frozen 30%, the surge, a lost region, a partition and a cut of all power then cost on a6a32654, whose nodes have had no work on speed? And is 50 or 100 ms the better interval on the same machines? One machine is full at 30 signers, so it cannot say. A rehearsal on small machines comes first.

The machines were the fourth run's, with 15 for the loads: 8 cores in the east, and 5 elsewhere. The command gained `--loads 3`. [All its tables](../bench/results/where-a6a32654.md) are kept.
The 100 ms network was founded afterwards on the same machines. Every node was killed in the last scene, which kept the page cache, so that is no test of syncs.

| p99 of the worst 30 s, one act each | Fourth run | 50 ms | The loads' lateness | 100 ms | Target |
|---|---|---|---|---|---|
| Calm, twice | 1.00, 0.90 s | **0.88, 0.95 s** | 15 ms | **0.91, 0.90 s** | 0.7 s |
| The heaviest 30% frozen | 28 s | **31 s** | 2.5 s: void | 1.69 s | 2 s |
| The surge | 79 s | 1.81 s | Under 0.1 s | 1.64 s | 2 s |
| A lost region; its return | 19.7; 22.5 s | 2.03; 0.87 s | Under 0.1 s | | 3 s |
| A partition of 10 s: the longest wait | 28 s | **19 s** | 0.5 s: void | | 13 s |
| Every node killed for 10 s: the longest wait | 81 s | **50 s** | 4.7 s: void | | 40 s |

All 20 million payments were confirmed, and all 30 audits were clean. Each replayed its network's whole chain from one gateway, and checked one load's histories. Of 65 million reads, 1.4 million failed, all among 50 ms blocks.

**The surge and the lost region were the load's misses, and not the network's.** Their gain over the fourth run is the better load's, since the nodes had only been given fixes of bugs.

| A payment in calm, with 100 ms blocks, in ms | Typical | Its limit | Slowest 1% | Their limit |
|---|---|---|---|---|
| From due until its block's seal begins | 127 | 111 | **319** | 204 |
| Sealing | 12 | 0 | 17 | 0 |
| Until its gateway has the certificate | 382 | 338 | 373 | 315 |
| Until the wallet knows | 12 | 0 | **359** | 0 |
| **In all** | **533** | 448 | **1,069** | 519 |

| From the seal, in the median block of the second act | Half | 90% | Last | 70% of the weight | Its limit |
|---|---|---|---|---|---|
| Signers have the head | 85 | 115 | 144 | 95 | 85 |
| have checked the body, and have it on disk | 155 | 177 | 250 | 160 | 85 |
| have locked | 174 | 218 | 267 | 192 | 170 |
| have signed | 280 | 310 | 355 | 292 | 255 |
| Gateways have committed it | 370 | 403 | 407 | 370 (half) | 322 |

Up to the 90%, a signer spent 128 ms waiting for the body, 14 computing, 8 on disk and 131 waiting for others' votes. It used 0.63 of a core, against 0.82 with 50 ms blocks. The last tenth had 16% of their cores stolen, and the quicker half 2%.

What we chose to work on, from these tables:

1. **Calm's tail is the busiest gateway's.** In three acts of four, 78 to 93% of the slowest 1% went through it. Its payments waited 150 to 170 ms on average to be sent to the producer, against 1 ms elsewhere. Its machine had 1.5 to 1.7 of 8 cores stolen, and the tunnel took two. The fourth act's tail was a needless hand-off.
2. **Starved signers fall behind with 50 ms blocks.** One with 48% of its cores stolen was 2 s behind in the median block. When it was needed, seals stopped for 6.4 s, and a lap of hand-offs followed. [So `--quick` now picks 100 ms.](one-choice-of-pace.md#100-ms-and-not-50)
3. **A backlog costs a hand-off every 2 s,** each with a gap of 0.5 to 1.1 s, while signers are half idle.
4. **Blocks resumed 15 s after the restart,** and the backlog took 20 s more.
5. **The loads still run late in an outage.**

## The sixth run: packets of 1,500 bytes, and liars

**The question, written before the run.** No run with quick blocks has had an ordinary network's packets, or liars on machines of their own. Does anything stall, crash or answer wrongly? One machine has neither real links nor cores to spare. The smallest network that can say has 30 signers, 5 producers, 10 gateways and 5 loads. Small packets limit these machines to a few hundred Mbit/s, so it carries 10,000 payments a second.

This was 5b1a5100, with 100 ms blocks, a million accounts, and the lab around every node. Hosts withheld 10% of the median signer's cores, and up to 61%.

| Scene, one act each | p50 | p99 of the worst 30 s | Target |
|---|---|---|---|
| Calm | 0.51 s | 0.60 s | 0.7 s |
| 30% mute; 30% forging | 0.59; 0.57 s | 0.88; 0.74 s | 2 s |
| A stalling producer, with 30% and a gateway helping it | 0.62 s | 1.53 s | 3 s |
| Two blocks, in a partition of 5 s | 0.52 s | **3.07 s** | 3 s |
| 30% frozen; the surge | 0.60; 0.50 s | 0.77; 0.78 s | 2 s |
| A partition of 10 s | 0.65 s | The longest was 12.9 s, with a load 3 s late: void | 13 s |

**Nothing stalled, crashed or answered wrongly.** All 4 million payments were confirmed, no read failed, and the five audits were clean. The forgers and the producer of two blocks were convicted.
Small packets cost the votes nothing that shows: a gateway had committed 364 ms after the seal, against a limit of 330.

## The seventh run: after the work on speed

**The questions, written before the run.** On the fifth run's machines, what have the changes since gained in each scene, with 100 ms blocks? What do 30% of forgers cost at this size? And does the brief's own job meet its targets: 200 signers, 5,000 payments a second, 40 million accounts and the default 2 s blocks, which have not run at this size for two releases?

This was ae2af657. [All its tables](../bench/results/where-ae2af657.md) are kept. The hosts were busier than in the fifth run: the most starved signer lost about 60% of its cores, against 27 to 52%, and the most starved gateway 37 to 56%, against 19 to 33%. Those are the calm acts.
So the two runs are no fair test of any one change. Each change's own gain is in its own entry: [catching up](a-signer-that-is-behind.md), [turns](starved-nodes-and-turns.md), [hashes](sixteen-hashes-at-a-time.md), [stripes](one-stripe-for-a-quick-block.md), [gateways](a-gateways-bursts.md), [retries](sparing-retries.md) and [starts](a-start-that-waits-for-a-quorum.md).

| p99 of the worst 30 s; every act that was played | Fifth run | Now | The loads' lateness | Target |
|---|---|---|---|---|
| Calm | 0.91, 0.90 s | 0.65, 0.66, **0.84, 0.76 s** | Under 0.1 s | 0.7 s |
| The heaviest 30% frozen | 1.69 s | **4.89 s;** 1.77 s | Under 0.1 s; 119 ms: void | 2 s |
| The surge | 1.64 s | 0.73 s | Under 0.1 s | 2 s |
| A lost region; its return | 2.03; 0.87 s, at 50 ms | 2.08; 0.78 s | Under 0.1 s | 3 s |
| A killed producer; a silent one | | 0.71; 0.96 s | Under 0.1 s; 110 ms: void | 2 s |
| 30% forging, with the lab around the signers | | 1.68 s | 111 ms: void | 2 s |
| A partition of 10 s: the longest wait | 19 s, at 50 ms | **15.0 s** | 202 ms: void | 13 s |
| Every node killed for 10 s: the longest wait | 50 s, at 50 ms | **74 s** | 23 s: void | 40 s |

All 18.7 million payments were confirmed. The 15 audits were clean. Of 68 million reads, 2.9 million failed, nearly all while every node was down. A late load puts off its second tries, which spares the gateways, so a void figure can err either way.

| A payment in the first calm act, in ms | Typical | Its limit | Slowest 1% | Their limit |
|---|---|---|---|---|
| From due until its block's seal begins | 111 | 99 | 193 | 205 |
| Sealing | 8 | 0 | 18 | 0 |
| Until its gateway has the certificate | 386 | 347 | 413 | 319 |
| Until the wallet knows | 10 | 0 | 42 | 0 |
| **In all** | **514** | 446 | **666** | 524 |

| From the seal, in the median block | Half | 90% | Last | 70% of the weight | Its limit |
|---|---|---|---|---|---|
| Signers have the head | 66 | 115 | 348 | 97 | 85 |
| have checked the body, and have it on disk | 134 | 157 | 382 | 140 | 85 |
| have locked | 174 | 210 | 369 | 204 | 170 |
| have signed | 267 | 320 | 424 | 308 | 255 |
| Gateways have committed it | 377 | 415 | 427 | 377 (half) | 332 |

Up to the 90%, a signer spent 118 ms waiting for the body, 11 computing, 7 on disk and 143 waiting for others' votes. It used 0.51 of a core, against 0.63, and sent 3,700 packets a second, against 5,500. The busiest gateway used 1.95 cores, against 2.69.
The last tenth of the signers had 35% of their cores stolen, and the quicker half 4%. In the calm acts' measured seconds, no gap between seals was over 226 ms. The third logged one hand-off, which fell outside them.

**A wrong guess.** We took the busiest gateway's 150 ms until a payment is sent for the cause of its tail. That mean is still 155 ms, and the tail has gone. We did not trace it.

### What stands in the way

1. **Calm misses when a host starves a gateway.** In the two acts that missed, about 80% of the slowest 1% went through one or two gateways, and the most starved had 46 and 56% of its cores stolen. A wallet leaves such a gateway only once its payment is late. The slowest 1% take 1.3 times their limit in the best act, and 2.1 in the worst.
2. **Frozen, a starved signer still sets the pace.** In the act of 4.89 s one had 67% of its 3 cores stolen, and the tunnel wanted most of the rest. Nobody was seconds behind at the freeze any more, but a needed signer must check everything. Blocks took 0.9 s, and the worst seconds were a hand-off of 2.5 s just before the thaw. The fifth run's 1.69 s had no such machine, so we cannot say whether the changes helped or hurt here.
3. **A cold start waits for its slowest gateway.** Half of the nodes had opened their data in 7.8 s, and 90% in 11.3. Signers now answer the roll call while they open, but gateways do not. One with 45% stolen took 23 s, and blocks resumed 2 s later. The fifth run's slowest node took 13 s. Fourteen loads' longest waits were 48 to 55 s; the hot payer's load grew to 11 GB, and ran 23 s late.
4. **After a partition,** seals resumed 11.5 s after the last, and the backlog took 3 to 4 s, with one hand-off where there had been five or more. The cut itself takes up to 2 s to reach every machine, and so does the heal.

### The brief's own job

The same machines then ran a network with the default 2 s blocks and 5,000 payments a second, with the lab around every node. Each gateway was promised 4,500 a second, since the default blocks cannot hold 5,000 for 15 gateways.

**Calm had a p99 of 2.65 s, against a target of 3,** and a median of 1.61 s. The 15 audits were clean.

**The faults are not measured at that rate.** We had shortened the time that loads get to prepare, and seven or more of the 15 were still reading nonces when each later act began. That time is as it was again, and `bench/country` now voids an act that lacks a load.
With the other eight, the p99 was 2.61 s through a reorg, 4.86 s through two blocks in a partition, 3.26 s for a silent producer, and 2.72 s for a killed one with late commitments.

**Not run at this size:** a power cut that drops unsynced writes, 200 million accounts, a connection for each wallet, and capped links.

## The eighth run: a bound on censors, and gateways that answer as they open

**The questions, written before the run.** [A censor now has under 8 s](bugs/bug-e266838b-K33.md), which can cost an honest producer its turn while it works a long backlog off. Do the scenes with a backlog suffer for that at full size? What does a cold start take now that gateways answer while they open their data? And what do the brief's three faults cost at its whole rate? One machine is full at 30 signers, and opens no 220 ledgers of 40 million accounts.

This was 4e152ab1, on machines like the seventh run's. [All its tables](../bench/results/where-4e152ab1.md) are kept. Hosts took up to 58% of the most starved signers' cores, and up to 45% of a gateway's.

| p99 of the worst 30 s; every act that was played | Seventh run | Now | The loads' lateness | Target |
|---|---|---|---|---|
| Calm | 0.65 to 0.84 s | **0.96;** 0.68 s, with the hot payee at **0.77** | Under 0.1 s | 0.7 s |
| The heaviest 30% frozen | 4.89; 1.77 s | **9.54; 4.45 s** | Under 0.1 s | 2 s |
| The surge | 0.73 s | 0.85 s | Under 0.1 s | 2 s |
| A partition of 10 s: the longest wait | 15.0 s | **20.4 s** | 422 ms: void | 13 s |
| Every node killed for 10 s: the longest wait | 74 s | **42 s** | 3.7 s: void | 40 s |

All 11.7 million payments were confirmed, and the 15 audits were clean. Of 40 million reads, 1.3 million failed. One light signer stayed cut off from the other side after the partition, by a fault of the machines, and so through the surge.

- **The cold start gained.** The gap between blocks was 23 s, of which the nodes were dead for 10.
- **Frozen is worse again, and we do not know that the code is innocent.** In both acts the last vote came from one signer that had half of its cores stolen. It locked 0.6 and 0.3 s late in the median block, and 2.8 and 0.9 s late in the slowest tenth. Each act ended with three hand-offs for a backlog, around the thaw, whose gaps were up to 2.4 s. Five acts since a6a32654 now range from 1.7 to 9.5 s, and the best is the oldest. Only both releases in turn, on the same machines, can settle it.
- **The bound on censors may have cost the partition its 5 s.** Blocks resumed after 12 s, as before. The first hand-off came 6 s later, which fits the bound, and another after 2.6 s more. Their gaps add up to 1.5 s, so they are not all of it. One act of each is no proof.

### The brief's three faults

With 2 s blocks, 5,000 payments a second, and all 15 loads on time. All 674,055 payments were confirmed, no read failed, and the 15 audits were clean.

| One act each | p50 | p99 of the worst 30 s | Longest | Target |
|---|---|---|---|---|
| Calm | 1.59 s | 2.64 s | 3.1 s | 3 s |
| A reorg, 3 deep | 1.59 s | 2.64 s | 3.1 s | 5 s |
| Two blocks, in a partition of 5 s | 1.83 s | 5.47 s | 6.1 s | 10 s |
| A silent producer | 1.67 s | 3.36 s | 3.8 s | 5 s |
| A killed producer, with late commitments | 1.61 s | 2.65 s | 3.2 s | 5 s |
