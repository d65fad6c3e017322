# What was left in a gateway's requests

**The problem.** After [the first round](serving.md), a payment and four proven reads took about 56% of 82e19f7's processor time, against a target of 40%. At 25,000 payments and 100,000 reads a second, 8 cores were overloaded.

## The profile and the roofline

`perf` on a gateway of 4 cores, at 6,000 payments and 24,000 reads a second on 4,000 connections, gave 298 µs for a payment and its reads. That is 60 µs a request.

| Part | Share | |
|---|---|---|
| The kernel | 34% | A write is 20%, and includes loopback's delivery. The two reads are 7%. |
| The scheduler and its monitor | 9% | The monitor woke for writes that took over 20 µs. |
| Decoding headers | 7% | Nearly all of it was misses of the cache on each connection's own copies. |
| Allocating and collecting | 9% | A proof's path was the largest piece. |
| Fair queues and limits | 8% | Their heaps looked at each client's record to compare it. |
| TLS, without its system calls | 7% | |

Those parts overlap a little, since the scheduler calls the kernel. The reads and writes alone take 80 µs for the five requests, following the chain about 20, and encryption and the proofs about 25. So the roofline is near 125 µs, which is about a sixth of 82e19f7's time.

## What each change gained

Each pair ran side by side on a busy machine, once, on two cores each. Figures are µs for a payment and its reads.

| Change | Before and after |
|---|---|
| Header tables that share their entries, system calls that bypass the scheduler, keys inside the heaps, and less garbage. These were not timed apart. | 276 and 241 |
| The replies' table shares its entries too. It was kept because both directions now use one table. | 284 and 288 |
| A volley: the replies that one block owes one connection share a turn and a write | 262 and 237 |

**A volley helps only where a connection has several payments open,** as a backend's or an edge's has. The benchmark's connections have 4 each at 8,000 a second, and 12 at 25,000. A phone with a connection of its own gains nothing from it.

A read with no token used to keep a goroutine while the signers were asked. Such reads now wait as data, in cohorts of 2 ms. The benchmark's reads have tokens, so that gain was not measured.

## The result

`bench/target gateway-cost` and `gateway` ran by turns with 82e19f7, for 10 and 12 s, on 32 cores without IFMA. Only the marked run was audited, and it was clean.

| Build | µs at 8,000 a second: ours; 82e19f7's | Share | At 25,000 and 100,000: p99 of payments; of reads | Seconds that the cores waited for their host |
|---|---|---|---|---|
| 9612611c, before the volleys | 323; 713 | 45% | 2.38 s; 572 ms | 0.3 |
| | 338; 759 | 45% | 2.39 s; 634 ms | 1.1 |
| | 356; 819 | 43% | 2.51 s; 1,036 ms | 1.9 |
| b7eb7db7, on a busier host | 362; 862 | 42% | 6.4 s; 13% failed | 3.0 |
| | 300; 752 | 40% | 2.31 s; 259 ms, audited | 4.3 |
| | 374; 830 | 45% | 7.3 s; 42% failed | 175, with the outage below |

So the cost is just short of its target, and the rate was met in one run of the last three. It needs 7 of the 8 cores, and a gateway that falls behind still gets slower. The volleys' gain is inside the spread of these runs.

**A minute with no quorum.** `bench/outage` ran once, in that last turn. Every payment was confirmed, but the longest waits at its two loads were 65.9 and 66.7 s, and each heard `overloaded` over 110,000 times. The load does not say whether for reads or for payments.
Each also had 3.1 million reads refused as `behind`, since reads of the present now fail in an outage, and are tried again. [Before that rule](bugs/bug-gateway-after-a-minute.md) the wait was 63 to 64 s, on a quiet host. The outage at 30,000 a second was not run.

## What gained nothing

Four builds ran at once on a quiet machine, on 4 cores each, at 5,000 payments a second, three times. Each row adds to the one above.

| Build | µs |
|---|---|
| Before the volleys | 330, 323, 326 |
| Twice as many slots for reading, so that fewer readers park twice | 342, 331, 322 |
| Prefetching a connection's state, its TLS keys and its stack as its reader wakes | 332, 336, 319 |
| Profile-guided optimisation | 325, 326, 316 |

The prefetch was the wrong guess of this round: the profile put 18% on first touches of that state. Huge pages for Go's heap gave 290 against 291, in one pair.

**What is in the way.** Each request wakes a goroutine, with a cold stack, and makes a second read that finds nothing. An event loop would remove both. `crypto/tls` does allow one, since it survives a temporary error from its reader.
But the sockets would have to leave Go's poller, and simulated time would need a second way in. [A lesser version](serving.md#the-beat-lost) gained 7% at most, so it was not built.

**A gigabit.** At 15,000 and 60,000 a gateway writes about 1.14 Gbit/s. A balance proof has a leaf of 384 bytes, a path of 896, and about 500 of header and certificate. With 200 million accounts only 96 bytes of that are zeros.
By calculation, proofs alone then take 0.98 Gbit/s, before TLS and TCP. So the target needs a smaller proof, and not a better encoding.

## Ten times too many payments

A gateway of one core, with bare requests on 4,000 connections for 12 s, on a processor without IFMA. Each row is one run, before the volleys.

| Offered a second | In blocks a second | Wallets' p99 |
|---|---|---|
| 9,000 | 8,741 | 5.3 s |
| 11,000 | 9,037 | 11.9 s |
| 13,000 | 7,860 | 25.3 s |
| 120,000 | 13,660 | None of those that were measured was told in 42 s. |

**So the chain keeps its rate, but these wallets are not told.** The load starts a request's 5 s when it is due, and not when it is sent. It then sends requests that are about to expire, and resets them. That frees their credit, and spares the gateway their replies, which is why the last row is the highest.
No server can answer such a client in time, unless it refuses the excess faster than it comes. The shipped clients start their timeouts on sending. They were not measured here, and got no congestion window.

With wallets that share one address and open more connections when their credit falls, 90,000 a second left 20,672 in blocks, and 451 a second were told. Dividing a client's least credit among its connections gave 20,481 and 1,557, but 87,000 tries broke where 1,800 had.
That was one run each, so it was not kept. The least credit cannot be 0: a client that can open no stream opens another connection.

## Wallets that open during an outage

In `minute-at-peak` with default wallets, the longest wait was 67 and 70 s in two runs. In the second, four of 3,091 senders waited over 63 s. Two were bulk senders that could sign nothing on an old proof, and two had signed only one payment. Their payments came a second after the outage, and waited three blocks for their turn behind the other senders.

| Option | Why not |
|---|---|
| Sign on a proof that nobody vouches for, if it is under 30 s old | It widens the time in which a restored store can pay twice, from a lying gateway to an honest one that is cut off. |
| Sign such payments to expire a few blocks after that proof | A long backlog would outlast them, and honest payments would be rejected. |
| Let a payment that comes just after a stall count as old as the stall | It gives an attacker nothing that he could not have had by sending sooner. But the age must travel with the transfer to the producer. [It need not, after all](latecomers.md). |

## Every other call

Each was timed five times over loopback, after 240,000 transfers in blocks of 30,000, for a sender of few transfers and one of 5,500. Most took under 3 ms. A page of 1,000 transfers took 14 ms, a bundle of receipts 16 ms, and a whole block of 9 MB 38 ms.
An opening balance took 10 ms, since it hashes one piece of the balances file. The first receipts of an account took 59 ms, for the trees of its blocks. `quillway statement` took 0.47 s for 9,000 lines, and `status`, `balance` and `receipt` under 0.1 s. Nothing was changed.
The TypeScript client and the streams were not timed. `Incoming` still reads each payment twice when it waits for an anchor: once to add up, and once for the anchor's proof.
