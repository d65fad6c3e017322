# From 70,000 a second towards 200,000

With 200 signers, 100,000 a second holds for three minutes, and [150,000 and 200,000 do not](#with-200-signers). With 20, 200,000 now holds: [the pool's lock](#the-pools-lock) was in the way.

| In the way | Limit, a second | Now |
|---|---|---|
| Signatures | 9.3 µs each at a signer, twice elsewhere | [Eight at a time, and once](checking-signatures.md#eight-at-a-time) |
| The producer's uplink | 42,000 for each Gbit/s | 250,000: [a deep tree](spreading-blocks.md#a-busy-producer-a-deeper-tree-against-shards-again) |
| The largest block | 194,000 | 388,000. A block is still fetched in one reply, which may now be 124 MiB. |
| The pace of chunks | 243,000 | 580,000 |
| The transfers' root, after the seal | | Hashed as they come (f292324); the write now runs beside the state root |
| The pool's lock | about 400,000 | Accounts are first read outside it (4d769dd). The builder takes about 430,000. |
| The load's own signing | | `--cheap-signatures`: 40,000 a second from 4 cores, with a history |

The rows were changed together, and not timed one by one.

## The runs

Five regions, 40 million accounts, two producers and five gateways of 8 cores, signers' machines of 4, all with IFMA, a base block
every 20 s. The machines were virtual, and their traffic went through tunnels with 60 kB packets. The load was 98% batches from 160 bulk senders, with no reads,
and wallets beside their gateways. Each row is one run, and p99 is the range over the five loads
([their figures](../bench/results/ceiling.jsonl); loads that collapsed left none). **These have 20 signers at most, not 200.**

| | Signers, machines | Offered | p99 | |
|---|---|---|---|---|
| 1 | 10, 10 | 150,000 from a standing start | 7 to 41 s | The load began before the first block. Long links were full: TCP's 4 MB at 220 ms. |
| 2 | 20, 10 | the same | 7 to 55 s | The same start. |
| 3 | 20, 10 | 200,000 for 30 s, after a ramp | 2.76 to 3.03 s | With a wider window. One producer throughout. |
| 4 | 20, 10 | the same for 180 s | collapsed | A turn's first block took 3.5 s, and hand-offs followed. |
| 5 | 20, 20 | the same for 70 s | collapsed | At the second producer's first block, although a first block now waits for its backlog. |
| 6 | 20, 20 | 180,000 for 26 s, a base block every 10 s | see below | Run to watch the window. |
| 7 | 20, 20 | **200,000 for 180 s** | **2.72 to 2.80 s** | With larger TCP buffers. No retry, no hand-off; worst wait 3.25 s. The audit of the whole chain, with one load's history of the five, was clean. |

In run 7 a signer used 1.0 core and 3.6 GiB, a producer 1.8 cores, a gateway 3.2, and the producers sent 3.09 times the transfers' bytes.

## What went wrong

**The hard moment is a change of turn,** even to the same producer. It comes just after a block is signed, and voids what was
streamed, so a whole block must be streamed again in the 1.1 s that are left. If part is left out, or signing is slow, a wallet waits
3.5 s, gateways complain, and the next producer has the same task with a larger backlog. So the window now starts at half of the last block and
decays slowly, and a turn's first block may put off its seal until it is due, while a backlog is still going in. We expected that to be
enough. It was not (run 5).

**Cold links.** Run 6 showed why. In a producer's first block ever, signers' reports advanced at 13,000 a second, which is about one packet for each
round trip on its links to the roots. That block's wallets waited 4.4 s. Four later changes of producer cost nothing (p99 2.8 s). Larger initial
TCP buffers removed it in run 7; we did not isolate the cause further. [Operators must set them](../docs/operate/size.md#beyond-the-peak).

## With 200 signers

These runs are of 8480b8c, on other machines of the same sizes, with one signer to a machine. [The conditions and the figures](measurements.md#the-ceiling)
are with the other measurements. Runs 8 to 10 shared a chain. Runs 8 to 11 had 500,000 active accounts each, a ramp of 15 s, and a profiler on four nodes.
Times are from the start of the load, its ramp included.

| | Signers | Offered | p99 | |
|---|---|---|---|---|
| 8 | 20 | 100,000 for 40 s | 2.54 to 2.74 s | |
| 9 | 20 | 150,000 for 40 s | 2.72 to 2.89 s | |
| 10 | 20 | 200,000 for 40 s | 7 to 40 s | Hand-offs began at 27 s, just after an election. A quarter was still unconfirmed when the load was stopped. |
| 11 | 20 | the same, with the base chain halted | 7 to 42 s | We expected this to hold, since it has no elections. Hand-offs began at 20 s. |
| 12 | 200 | 200,000 for 180 s | collapsed | Waits rose at 74 s, about two blocks before an election. Hand-offs began at 80 s. |
| 13 | 200 | 150,000 | void | Our mistake: run 12's load was still sending. |
| 14 | 200 | 150,000 for 180 s | collapsed | It recovered from a hand-off at 75 s. Waits rose again at 112 s, before an election, and hand-offs began at 117 s. |
| 15 | 200 | **100,000 for 180 s** | **2.59 to 2.73 s** | No retry or hand-off through ten elections. A signer used 0.75 core and 3.3 GiB, a producer 1.5 cores, a gateway 2.4. [Audited clean](measurements.md#the-ceiling). |

**We had blamed the change of turn, and that is not all of it.** In runs 11 and 14 the stream fell 10 to 20% behind in the middle of a turn, and in run 12 too waits
rose before the election. No processor was full. In profiles of runs 10 and 11, which include the collapse, the builder used 0.16 to 0.37 of a core,
admission to the pool 0.8 to 1.1, and the producer's collector 0.3 to 0.4. We did not isolate the cause. The collector, TCP's pacing on the long links and a snapshot
(run 14 had one of the block at 103 s) are the candidates. Nor do we know whether run 7 did better through its code, its machines or luck: its signers used 1.0 core at 200,000,
and those of run 9 used 1.2 at 150,000.

In the [trial of more gateways](measurements.md#the-ceiling), a gateway of 2 cores that was offered too much collapsed as well: at 15,000 a second it
confirmed 2,000, on a chain that earlier overloads had used, and at 18,000 it confirmed 10,000. At 12,000 each, one of two fell behind, two of three, and four of five.
At 7,000 each, the first gateway's records were lost with its machine, and with them the row for one gateway.

## What was left

- **Beyond its ceiling the network does not degrade gently.** Hand-offs for backlog each void a stream, and wallets' resent batches fill the
  gateways. In runs 4 and 5 it confirmed 80,000 to 130,000 a second until the load stopped. No safety rests on this.
- **That is the next bottleneck.** Calm waits are 2.8 to 3.0 s at these rates and gateways complain at 3.5 s, so one short block starts it. Keeping a producer whose
  blocks are large would remove it, but the same rule is what [limits a hostile one](hostile-producers.md). Letting the heir stream before its turn would make a hand-off cheap.
  Neither was tried.
- **After it comes the builder's one goroutine** at a change of turn. It takes 430,000 a second, over a third of that time waiting for
  accounts in memory. By calculation that allows about 250,000 a second with 20 s tenures.

## The pool's lock

[Owed and spare transfers](owed-and-spare.md) removed the collapse, and so showed the limit itself. With 20 signers, 200,000 a second were offered and blocks
carried about 160,000, with no hand-off and no busy machine.

**How we knew.** A throwaway line of log for each step of the builder gave the block's size, what a quorum had checked, the window, and the time that the step took. We had
expected the window to be the limit. It was wide open, and signers were 0.15 s behind. The builder itself took only 200,000 a second, and stood still for 0.3 s at each seal.
A profile then added up what was done under the pool's one lock, for each transfer:

| Under the lock | µs |
|---|---|
| Taking it, of which applying it to the draft is 1.3, and searching a sender's page 1.0 | 3.3 |
| Admitting it | 1.1 |
| Removing it once its block is signed | 0.9 |

That is 5.3 µs, or 188,000 a second. Nearly all of it is waiting for memory.

| Option | |
|---|---|
| Shard the pool by sender | Not built. What a gateway is owed, the pool's room, and waking a receiver all cross shards. |
| Read receivers' accounts ahead of time | Not built. Signers do that already, and still take 1.0 µs to apply a transfer. |
| **Pick under the lock, and apply outside it** | Chosen. A transfer that is next in its sender's run is expected to execute. If it does not, its sender is tried the slow way. |

Three smaller changes went with it (8fe2c18). A page keeps its nonces beside its entries, so a search touches no entry. Chunks are signed and sent while the next are taken.
And a sealed block is written while the next fills. They were not timed apart. The builder now takes about 400,000 a second at a change of turn.

**A wrong first try.** The slow way applied its transfer before earlier picks, which let a spare transfer pass an owed one. A test caught it. Picks now go first, and
under the lock, or a sender could have the lock let go and waited for at every turn.

**Then the bounds were too tight.** The next run kept up, but had a p99 of 4.6 to 7.1 s, all from one short block on a new producer's cold links. An outbox held two blocks' worth.
At this rate one and a half are always in it, so the shortfall was refused, and that left holes in senders' nonces. The pool was also too small for two blocks and a backlog. An outbox
now holds three, and a pool at least three (8331754). We also turned off TCP's slow start after idling. The run after that had a p99 of 3.5 s, and no retry.

**With 200 signers it failed,** at 48 s, and [we do not know why](measurements.md#the-ceiling). They had two cores each, and too little disk, which was our mistake.
The run should be repeated with four.

## A gateway's collector

At full size, a flood of four times what blocks hold gave wallets a p99 of 7.6 s, though blocks came on time and no hand-off happened. We first blamed the snapshot that every
node was writing. But a gateway's profile had a fifth of its time in the collector, and a third of that was in requests that had been made to help it.

A gateway has a soft limit on memory, so that abusers cannot take it past 1 GiB. It was meant to lift for large blocks, but guessed that from the size of the heap. With 700 MB
in use the limit was 850 MB. It now looks at the last block (5c0eb82), and the same flood gave 3.3 s.

## Half-second blocks

`--block-interval 500ms` needed no other change. Forty signers with skewed weights on 20 machines, three producers, 400,000 accounts, 5,000 single
waiting payments and 20,000 reads a second, from wallets in four regions to gateways in four. One run, not audited:

| | p99, over the four loads | Target |
|---|---|---|
| The first 40 s, calm | 1.09 to 1.17 s | 1.2 s |
| The 20 s round a silent producer, three times | 2.09 to 2.32 s; worst wait 2.55 s | 2.5 s |
