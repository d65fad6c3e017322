# Why a flood cost wallets over a second

**The problem.** With four signers on one core, a flood of ten times their ceiling added 1.0 to 1.2 s to honest wallets' p99, against a target of 1 s. [Narrowing the window](scattered-backlog.md) had hardly helped.

**How we knew.** We logged each step of the builder. A quorum had checked a block 0.5 s after its seal, and signed it only after 0.95 s. So the unchecked transfers were only half of the delay.
The rest was the state root, the write and three votes, which shared the core with the checks of the *next* block. Go's scheduler has no priorities.

| Change, each with those above it | Seal to signed | Wallets' p99 |
|---|---|---|
| None | 0.9 to 1.0 s | 3.35, 3.48, 3.01 s with four threads for each node; 3.07, 3.85 s with two |
| The lead for spare transfers narrows sooner, and to 200 ms and three trips | 0.6 to 1.0 s | 2.97 s with four threads; 3.44, 2.93, 3.02 s with two |
| **If signers lagged at the seal, spare transfers keep to the promised rate until they have signed** | 0.24 to 0.53 s, and 0.8 s at an election | 2.58, 2.90 s |

Those ran on four busy cores, with no audit. Calm is 2.03 to 2.07 s. The second change was not timed without the first.

**What it costs.** Signers could stand idle while they wait for their disks. Here their core stayed full, since the promised rate still flows. The wait lasts a quarter of the interval at most, less two round trips, so far signers have none.
Signers that kept up have none either, and what is owed never waits.

**The benchmark had a fault of its own.** It started nodes with threads for 32 cores, and then held four signers to one. Sixteen batches then finish together, which we think makes the producer take the burst for their pace.
With 16 threads on the busy machine, the run had five hand-offs and a p99 of 9.5 s. That probably explains [two hand-offs](gentle-slope.md#measured) that were never traced. A node on a small machine has few threads, so `bench/target overload` now gives each two.

**A wrong try.** We made the number of checkers follow the cores that a process has at the moment. It changed nothing, since a devnet fixes its signers' threads, and was dropped.
