# Measurements up to ca594a4f

These figures stood in the manual at ca594a4f, and are kept as they were written. [The performance page](../docs/performance.md) has the current ones.

The number that matters is the 99th percentile (p99) of a wallet's wait, from when its transfer was due until it knows that the transfer is confirmed, refusals and retries included. Blocks come every 2 s by default, so only [quick blocks](#quick-blocks) can bring it much under that.

Each figure names its commit. [bench/](../bench/README.md) has the commands and raw results, and [the journal](measurements.md) has the older and smaller runs.

## A country's traffic, on one machine

`bench/target surge` plays a country's mix at 30,000 transfers and 120,000 proven reads a second, over TLS. Transfers surge to 60,000 for a minute, and the producer is killed in the surge.
**The p99 was 2.44 to 2.50 s,** against a target of 5 s. Nothing was refused, and the audits were clean.
Those are three runs of fb527787 on 32 cores, with only 4 signers, 4 gateways and 2 million accounts, and no delay between them.

## At full size

`bench/country` played that traffic on 200 signers with skewed weights, mostly two to a virtual machine of 4 cores, with 5 producers, 15 gateways and 40 million accounts, in five regions with round trips of 60 to 220 ms. Machines had 1 Gbit/s for each node.
Wallets in all regions made bare requests, [open loop](../docs/testing/load.md), on shared connections. Packets were 60 kB, which flatters TCP, and the chain was minutes old.

Each figure is the p99 of a scene's worst 30 s, for the worst kind of sender, in one run. [The latest runs](the-last-full-size-runs.md) are from shortly before 72e50e95, on slower machines without IFMA than [the run of 7b93f157](a-country-again.md).
**A regression is not ruled out** where the weight is frozen, or a producer sends two blocks. [With 60 signers there is none](bugs/bug-72e50e95-chunks.md#no-regression-with-60-signers).

| Scene | Latest | 7b93f157 | Target |
|---|---|---|---|
| Calm | 3.9 s (**missed**) and 2.9 s | 2.85 s | 3 s |
| A surge to 60,000 a second | 4.2 s | 3.5 s | 5 s |
| A storm of 300,000 reads a second; those reads | **Missed:** 3.04 s; 0.93 s | 5.2 s; 1.9 s | 3 s; 0.5 s |
| Signers restart in turn | 7.7 s (**missed**) and 2.9 s | 2.98 s | 3 s |
| A silent producer | 4.0 s | 4.4 s | 5 s |
| A 3-deep reorg; a killed producer | No record | 2.85 s; 3.7 s | 5 s |
| 30% of the weight is frozen | **Missed:** 31 and 7.4 s | 3.2 s | 5 s |
| 30% of the weight lies | 3.4 s | 3.1 s if mute, and 3.2 s if it forges | 5 s |
| A producer stalls, with that 30% and a gateway | 12.5 s (**missed**) and 4.5 s | 5.7 s | 10 s |
| A producer sends two blocks, in a partition of 5 s | **Missed:** 14.1 and 10.6 s | 9.7 s | 10 s |
| A lost region | 8.5 s | 8.2 s | 10 s |
| Every node loses power: the longest wait | No record | 22 s | 60 s |

## Quick blocks

`bench/quick calm` runs a network with `--quick` on one machine: 30 signers, 3 producers and 5 gateways in five regions. Wallets use a near gateway, and send payments with refs and no reads.
These are three runs each of 280d2550, for 20 and 25 s, on 32 virtual cores without IFMA. The audits were clean, and no payment took over 1.5 s.

| Payments a second | p50 | p99 | Target |
|---|---|---|---|
| 6,000 | 470 to 477 ms | **539 to 559 ms** | |
| 30,000 | 610 to 706 ms | 1,127 to 1,287 ms | 600 ms: **missed** |

At 30,000 a second the 38 nodes fill that machine, and make only 12 or 13 blocks a second. It cannot carry 200 signers at 100 ms either, so their target of 650 ms is **missed** too.
[The journal](cheap-blocks.md) has what a block costs, and what is in the way. Quick blocks have not been run on many machines.

## Under attack

**An attacker that searches does worse than one that follows a script.** These are the worst that `quillway simulate attack` [found](carrying-over.md#searches) against the real rules, in simulated time. The p99 of the worst 30 s is 0.3 s less.
Liars with 30% of the weight and one listed gateway help it. They are not proven bounds: longer searches have kept finding a little more. Blocks of over 60 MB can add 0.5 s.

| The attacker has | Longest wait | Target |
|---|---|---|
| Outsiders that win every election, with base blocks 20 s apart on average | 6.7 s | 8 s |
| One standing producer; and with those outsiders | 9.3 s; 9.3 s | 8 s: **missed** |
| One standing producer, after a partition of up to a minute | 15.1 s | |
| Outsiders, and three standing producers of four | 16.3 s | |

## The ceiling

One machine of 32 cores, with AVX2 and no IFMA, ran 4 signers, 2 producers, 2 gateways and the load. Signatures took half of it or more: [the roofline](roofline.md) has each stage.

| `bench/target` | Target | Measured |
|---|---|---|
| `ceiling` | 250,000 a second for a minute, p99 3 s | **Met in two runs of three,** with 2.48 and 2.51 s; the third had 3.54 s (fb527787). The audits were clean. Three earlier runs on a busy host collapsed. It is **missed** on a new virtual machine, and [after one slow block](scattered-backlog.md#what-is-in-the-way-of-the-targets). |
| `bench/row cpu`, for 10 s | A signer takes 60% of 82e19f7's time, and a sixth of CometBFT's | **Missed** narrowly: 12.7 to 13.4 µs against 20.6 to 21.6, in three runs each (13dde018). With IFMA there is no gain. CometBFT took 86 µs in one run: met. |
| `distinct` | 200,000 when every sender differs | **Missed:** held for 45 s, until the disk stalled; 166,000 over the minute, in one audited run (873aa5be). |
| `BenchmarkSeal`, on four busy cores | The archive seals 300,000 a second | **Met:** 483,000 to 512,000, in three runs (c534c4a8). |
| `overload`, for 14 s | 95% of the ceiling at ten times it; wallets wait 1 s more | Blocks carried 106%. The wait is **missed**: 2.0 s more, in one run (13dde018). |

**In five regions with 30% mute, 40 signers held 250,000 for three minutes with a p99 of 3.98 s,** against 4 s, in one audited run of `bench/country --plan ceiling` on 3 Gbit/s (25d52018). Another had 4.8 s, and cleared a stall of 5 s in 28 s (408088d4).
Without IFMA, 72e50e95 reached only 234,000. **With 200 signers it is missed** (b03353fa), and the latest run reached 170,000. That run and one with 40 [fell behind](holding-the-ceiling.md), with some needed signers on starved virtual machines.

## Spreading blocks

In simulation, 200 signers and 15 gateways in five regions faced nine kinds of liars with 30% of the weight. Computing took no time, and there was no TCP. Whole nodes ran with default settings on one machine of 32 cores, three times each (`bench/stripes`).
The simulated code was 3b7a02a with [its first fixes](stripes.md), and the nodes were 3c036285.

| Scene | Figure | Target |
|---|---|---|
| Simulated, 60,000 a second on 1 Gbit/s: from the seal to the last honest node | 258 ms | 350 ms |
| The same at 250,000 on 3 Gbit/s | 263 ms | 350 ms |
| Most copies that an honest node sent in those | 6.3 | 8 |
| 26 signers in regions, 32,000 a second, the lightest 29% mute: p99 | 2.85 to 2.86 s | 3.6 s |
| 20 signers in regions, 5,000 a second: p99 | 2.47 to 2.48 s | 2.5 s |

On [a real link of 200 ms](stripes-over-tcp.md), TCP typically adds 10 to 40 ms, and half a second to the link's first large backlog.

## One gateway

A gateway of 8 cores served payments and reads with proofs, on 4,000 TLS connections, in [three audited runs](a-full-link.md#the-targets) of 8 to 10 s (6c5a5ea01; first row, 5eff4a0fb). Three reads in four were repeat reads. On 1 Gbit/s, proofs were padded to their size at 200 million accounts.

| `bench/target` | Payments; reads a second | Their p99 (target: 3 s; 0.5 s) |
|---|---|---|
| `gateway` | 25,000; 100,000 | 2.3 to 2.4 s; 0.12 to 0.21 s |
| `gateway-gigabit --link 1000` | 15,000; 60,000 | 2.5 to 2.7 s; 0.46 to 0.62 s: **missed** |
| `gateway-storm --link 1000` | 6,000; 75,000 | 2.2 to 2.3 s; 0.37 to 0.44 s |

A payment and its reads took 38 to 41% of 82e19f7's time, against a target of 40%. On one core, payments kept a p99 of 2.2 to 2.7 s in a flood of reads, and 2.1 s in one of handshakes (three runs each, f768d78cf).

A gateway of one core told wallets of all of 14,000 payments a second, and of [15,000 to 17,400](bugs/bug-gateway-reads-starve-payments.md#a-later-look) when it was offered 140,000, in three runs (c8b123c6). After a minute with no quorum and [few reads](oldest-first.md#measured), the longest wait was 67.0 and 68.4 s at 5,000 a second, which **misses** 64 s, and 68.4 s in one run at 30,000.

A read with no token waits for a round trip to 70% of the weight. With 20 signers in five regions, its median was 150 ms, and 220 ms with 30% frozen ([three runs of `bench/reads`](vouching.md#what-it-costs)).

In [one run](../bench/results/ageing-far-bucket.jsonl) of `bench/ageing` through 63 million transfers (e87994d7), a gateway's disk stayed at 2.7 GB and its memory under 1.2 GB. It found an old transfer in a bucket 30 ms away in a median of 125 ms.

## Services

On two cores, with 3 million accounts, `quillway notify` followed 122,000 to 159,000 transfers a second when a tenth paid those accounts, and 16,000 to 19,000 when all did (three runs each of `bench/notify`, 355f8c0d, on a busy machine).
Eight Go replicas paid 5,000 orders a second from one key for a minute, with a p99 of 2.4 s (one run of `BenchmarkOrders`, 13dde018). TypeScript [kept up in one run of three](services.md#replicas), and paid about 4,400 in the others (2d8323eb).

A million pockets that fell due together were refunded in 89 to 101 s. Wallets at 2,000 a second waited at most 0.13 s longer (three runs of `BenchmarkPocketsFallDueAtOnce`, 26f99bcd, on four cores).

## Coming back

From an empty disk, a chain that is a year old takes 68 to 84 s more than a new one (three runs of [`BenchmarkAge`](shortcut.md), without Bitcoin's other traffic).

## Two hundred million accounts

Two signers, a producer and two gateways each had a machine of 8 cores and 1 Gbit/s, at 30,000 transfers a second. They played the scenes of `bench/recovery` on two networks, with code from just before 40e028ec.
Ten million scattered accounts paid or were paid. [The journal](an-hour-of-a-country.md) has the method, its limits and how far each was audited.

| | Measured | Runs | Target |
|---|---|---|---|
| A signer's most memory in an hour; a gateway's | 12.7 GiB; 13.4 GiB | 1 | 15 GiB; 20 GiB |
| Its rise, from the first ten minutes to the last | 0.04 GiB; 0.12 GiB | 1 | Flat |
| A node's snapshots on disk | 8.8 GB | 1 | 10 GB |
| A signer is back after a crash, with a cold page cache | 11 to 15 s | 3 | 20 s |
| Confirming after every node loses power | 16 to 17 s | 3 | 30 s |
| A signer is back from an empty disk | 77 to 88 s | 3 | 120 s |
| The same at 100 Mbit/s | 14 minutes | 1 | It gets there |
| Founding from a CSV that is not in the page cache | 110 to 129 s | 3 | 180 s |
| p99 of the worst 10 s of a snapshot, over calm | Up to 0.18 s; once 2.2 s, before [archiving was paced](pacing-the-bucket.md) | 30 | 0.3 s |
| The same since (9d99f427), with three nodes on one disk | Up to 0.19 s; **0.32 s** in a network's first | 12 | 0.3 s |

[A ref](../docs/protocol/refs.md) adds 0.6 to 0.8 µs to the 3 µs that a transfer takes to execute, hash and commit. A full window of refs takes 401 MB, and 1.6 to 2.3 s to load (three runs of `go test ./internal/chain/accounts -run - -bench Refs -benchtime 1x -execution-accounts 40000000`, 059b83b7, in processor time on four busy cores). Over all nodes, `load --refs` took 9 to 12% more processor time than plain transfers at 20,000 a second, in [three runs each](refs-in-the-ledger.md#what-it-costs). The ceiling has not been measured with refs.

From 50 to 400 million accounts, each takes 64 bytes, and 28 ns to hash and index (`BenchmarkScale`, 8 cores). A billion take 60 GiB.

## Beside CometBFT

These are three runs each of e7ef8c6, on one machine of 32 cores. [The full table](../bench/results/one-machine.md) says what is unfair to each side.

| | Quillway | CometBFT |
|---|---|---|
| A signer's processor time for a transfer: 16 signers, 10,000 a second | 21 to 25 µs | 91 to 119 µs |
| Highest rate with a p99 under 4 s: 50 signers | 24,000 | 4,000, from an earlier run |
| p99 with 100 ms blocks: 16 signers, 5,000 a second | 147 to 155 ms | 169 to 182 ms |
