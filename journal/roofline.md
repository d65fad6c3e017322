# The roofline, and the way to 250,000 a second

One machine of 32 cores held a network at 120,000 transfers a second. When every sender differed, the chain stopped near 100,000.
Profiles showed three serial stages filling (the pool's lock, the outbox's lock and the builder), and most stages at 3 to 20 times the hardware's limit.

Two machines were used. **The quiet one** has 32 virtual cores of an EPYC with AVX2 and no AVX-512 (family 25), on a host that was sometimes busy.
**The busy one** has IFMA, and we had four of its cores while the rest were full. Allow 25% on any single figure.

## Each stage

These are microseconds of processor for a transfer, when every sender differs. The limits are calculated from units measured with IFMA: a cache miss takes 330 ns,
or 14 ns if it overlaps others, and a block of SHA-256 27 ns. The middle columns are from the busy machine, with 40 million accounts and blocks of 500,000.
The last is from profiles of whole nodes on the quiet machine, at 150,000 a second with 2 million accounts.

| Stage | Limit | The limit is | Before | Now | In a node |
|---|---|---|---|---|---|
| Signature, with IFMA | 1.3 | 870 multiplications, 8 lanes | 4.0 | 3.5 | |
| Signature, with AVX2 alone | about 5 | twice the multiplications, 4 lanes | 16.9 | 8 to 10.6 | 12 to 15 |
| Execution, as a block streams | 0.1 | 6 misses | 1.5 | 0.62 | 0.5 to 0.9 |
| State root, on four cores' clock | 0.2 | 22 blocks, 15 misses | 1.1 to 1.5 | 0.83 to 0.86 | 0.7 of processor |
| Pool: admit, take with execution, settle | 0.4 | 18 misses | 11.9 | 3.9 | 2.8 |
| Outbox: admit, forward, settle | 0.3 | a dozen misses | 7.9 | 3.9 | 1.7 |
| Transfers' root | 0.14 | 5 blocks | | | 0.3 |
| Writing the block | 0.05 | copies | | | 0.2 to 0.3 |
| Links and stripes | | | | | 0.7 to 0.9 |
| Collector, at a producer or gateway | 0 | | | | 0.5 to 0.7 |
| A gateway's requests, events and index | | | | | about 4 |
| **A signer; a producer; a gateway** | | | | | **15.5; 20; 24** |

With bulk senders at 250,000 a second, the totals were 8.7, 12 and 20, of which signatures were 6 to 8.
[Since then](gentle-slope.md) they are 8.3, 12 and 18.6; and 14.6, 19.2 and 24.4 at 200,000 when every sender differs. On an idle core of the quiet machine, the sum of 2,048 signatures takes 3.3 µs each from 32 senders, and 7.4 from 2,048.

| Serial stage | Before, µs | Now, on the busy machine | Full at | On the quiet one, with the work outside the lock |
|---|---|---|---|---|
| The pool's lock | 5.5 | 1.6 | 640,000 | 2.2 |
| One gateway's outbox's lock | 6.0 | 2.2 | 450,000 | 2.1 |
| The builder: take and execute | 5.9 | 1.6 | 620,000 | 0.8 to 1.1 |
| A signer's execution | 1.5 | 0.62 | 1,600,000 | |

The locks' "before" is from an earlier study of 82e19f7, on like hardware. On the busy machine 40% of the pool's work and 57% of the outbox's was under the lock. At those shares the quiet machine's locks fill above 800,000.
A later run on the quiet machine gave 2.25 µs for the outbox and the same for the pool, with the work outside the lock. A later profile put 73% of the outbox's under it, so by calculation that lock fills at 610,000. Its code has not changed.

    go test ./internal/pool -run - -bench Stages -benchtime 6x -stage-accounts 40000000 -cpuprofile pool.prof
    go test ./internal/chain/accounts -run - -bench Execution -benchtime 6x -execution-accounts 40000000
    GODEBUG=cpu.avx512ifma=off go test ./ledger -run - -bench CheckSignatures
    bench/target distinct --rate 150000 --profile signer-0

## What each change gained

| Change | By itself |
|---|---|
| A draft looks accounts up in batches | 1.50 to 0.62 µs |
| A whole block's look-ups run on every core, as at replay | 0.62 to 0.37 µs, on four cores |
| The pool and outbox fetch a batch's memory together, read accounts before the lock, and wake only receivers that lack funds | 11.9 to 3.9 µs, and 7.9 to 3.9. The three were not timed apart. |
| The state root fetches changes ahead | 1.1 and 1.3 µs to 0.86 and 0.83 |
| SHA-512 eight at a time, with IFMA | 0.5 µs for each signature |
| Signatures on AVX2 | 13.2 to 6.5 µs, for 1,024 from 400 senders. In a signer's profile, 15.6 to 7.4, with the next row. |
| Small buckets for few terms | 25 to 16 µs, in a batch of 64 |
| Larger batches at the gateway, on the link and in a stream | Not timed in a node. One sender's 250 cost 6.2 µs each; 2,048 from 32 senders cost 3.4 to 4.1. |
| A signer's two copies of a block are written side by side | The lock's stage took 75 ms at 30,000 a second on the busy machine, and then 38 ms at 25,000. At 250,000 it takes 17 ms on the quiet one. |
| Room for the collector; blocks that do not point into the pool | Not timed alone. |
| [One budget](../internal/budget/budget.go) | Calculated: a far gateway's link carried 109,000 a second, and now carries its promise up to 327,000. |

## Decisions

**The pool keeps one lock.** A trial of eight pools, split by sender, took 1.0 µs of the clock in place of 5.9. But it left out what crosses senders: gateways' turns, clients' shares,
eviction and the order of what is owed. Those are the rules against censoring, and each would have become approximate. Splitting also saves no processor time, which turned out to be what one machine lacks.
Nearly all the time under the lock was waiting for memory, so we removed that. If a lock fills again, the table of senders is already in 256 parts.

**Blocks are not checked account by account.** A prototype did that in 0.15 µs on eight cores, with no fees. It needed a second copy of the rules, and a whole block at once, whereas nodes execute a block while it streams.
Finding the accounts does not depend on the order, so only that runs on every core. It gives 2.7 million transfers a second, and the rules stand once.

**A node still skips signatures that it has already checked.** The plan was to drop that pass, for the lock's sake. It now costs 0.2 µs in a node, and saves 4 to 12.

**The signer's second copy stays,** since [a lock must share its block's fate](bugs/bug-rules-lost-block.md). It begins when the block's signatures are checked, so the older file is overwritten a few hundred milliseconds sooner than before.

## Wrong guesses, and what failed

- **We took the pool for the ceiling.** With the pool rebuilt, the quiet machine still collapsed at 250,000, with 77,000 to 142,000 in blocks. It has no IFMA, and the library's check was three quarters of a signer's time. Nobody had looked at its flags.
- **SHA-512 on AVX2** (b8226828) gained 0.2 µs of 7, for a thousand lines of assembly. It was taken out.
- **Huge pages for Go's heap** gave 25.9 cores against 26.5, in one pair of runs. That is within the noise, so it is not in.
- **Chunks four times as large** did nothing for a signer among 16: 11.3 µs against 11.4.

## The runs

These are all the runs of `bench/target` on the quiet machine with the AVX2 check, but for four in which the host withheld 190 to 900 s of processor time, and which collapsed.

| Load | For | Files on | p99 | Cores | |
|---|---|---|---|---|---|
| 250,000 | 16 s | disk | **collapsed** | 28.0 | 119,000 in blocks, and 7 hand-offs. It was the first large run on a fresh machine. |
| 250,000 | 16 s | disk | 2.90 s | 25.9 | With huge pages |
| 250,000 | 16 s | memory | 3.04 s | 25.8 | With huge pages; the load was 0.5 s late |
| 250,000 | 16 s | memory | 2.63 s | 26.5 | |
| 200,000, senders differ | 16 s | disk | 3.93 s | 30.5 | With huge pages. Blocks carried 183,000, so it was falling behind. |
| 150,000, senders differ | 16 s | disk | 2.50 s | 23.1 | |

The runs of 16 s had a profiler on four nodes, and were not audited.

## A whole minute

Those short runs flattered it. On bd3789dc, three runs of the full minute at 250,000 all collapsed. The host withheld 48 to 68 s of processor time in each, about 2% of what was used.

| Confirmed a second | p99 | Never confirmed, of 15 million | Gateways' cores | Audit |
|---|---|---|---|---|
| 54,706 | 80 s | 11.7 million | 14.0 | Clean |
| 186,830 | 34 s | 1.3 million | 11.8 | Not run |
| 74,948 | 67 s | 8.4 million | 15.4 | Not run |

In the two worst, the gateways refused over 50 million tries as `overloaded`, and over 3 million as `nonce_too_far`. They took over 100 µs for each transfer that was confirmed, where they take 22 in calm.
So the next thing to profile is a gateway that is refusing batches. [It has since been traced](gentle-slope.md), and the minute has been held.

The same network at 60,000 a second for 12 s, in turn with 82e19f7 and not audited:

| | 82e19f7 | bd3789dc |
|---|---|---|
| p99, s | 2.48, 2.23, 2.21 | 2.29, 2.18, 2.17 |
| Signer, µs | 18.6, 16.1, 15.4 | 11.1, 10.4, 10.0 |
| Producer, µs | 23.3, 20.7, 19.7 | 15.3, 14.5, 13.4 |
| Gateway, µs | 32.6, 27.4, 26.3 | 21.7, 21.7, 21.2 |

## What is in the way

- **Signatures.** Eight nodes each check them all. When every sender differs, that is 20 of the 32 cores at 200,000 a second. With IFMA it would be about 7.
- **The slope past the ceiling** is [no longer a collapse](gentle-slope.md), but a network that cannot carry its promises still loses time to hand-offs and to wallets that send again.
- **A signer's fixed costs.** Among 16 signers at 10,000 a second, with IFMA, a signer takes 11.2 to 11.8 µs for a transfer, and took 10.0 to 10.7 at 82e19f7 (three runs each, in turn). Its signatures are now 2.7 µs, and links and stripes 3.4. With no load at all it uses 37 ms a second, which is 3.7 µs at that rate.
  At 13dde018 it takes 6.5 to 6.7 µs with IFMA, against 6.7 to 7.1 at 82e19f7 on the same four cores. With AVX2 alone it takes 12.7 to 13.4, against 20.6 to 21.6. Those are three runs each, in turn. So nearly all of the gain is the AVX2 check.
