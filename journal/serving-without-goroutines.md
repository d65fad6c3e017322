# Connections without goroutines, and a shorter proof

**The problem.** After [the second round](serving-again.md), a payment and four proven reads took 40 to 45% of 82e19f7's time, against 40%. Eight cores carried 25,000 payments and 100,000 reads a second in one run of three. And 15,000 and 60,000 took 1.14 Gbit/s, against 1.

## Parking

The profile was flat, with about 0.7% on the first touch of each object of a connection, and of each part of its stack. Now an HTTP/2 connection with nothing to read has no goroutine, buffer or framer for reading. Its socket leaves Go's poller for an epoll of our own, and when bytes come it is a task in the fair queue that it waited in before.
We had feared a second server for simulated time. None was needed: a reader may still block, as it does in the middle of a frame, and a connection in memory always does. No library's loop was timed.

`bench/target gateway-cost` ran for 8 s, three times, on a quiet machine of 32 cores without IFMA, two networks at a time, with no audit. The build was 82942df1, with a switch for each row. Figures are µs for a payment and its reads.

| | µs | Peak MiB |
|---|---|---|
| 82e19f7 | 790, 908, 835 | 642 to 675 |
| A goroutine for each connection | 366, 388, 362 | 598 to 611 |
| Parked | 368, 350, 350 | 465 to 500 |
| And a crowd is looked at only every 4 ms | 315, 337, 318 | 457 to 506 |
| And x/net's decoder of headers in place of ours | 319, 319, 290 | 475 to 485 |

The fourth row ran beside the first, and is 39.9, 37.1 and 38.1% of it. Parking alone gains little time: it is what makes the beat pay.
**Our decoder gained nothing that could be seen, so it went.** 82942df1 has it. Its row had a lighter neighbour than the row above, so x/net's is not shown to be faster either.

## The trap near the limit

That build still carried 25,000 and 100,000 in only one run of three. That run took 251 µs, and the two that failed took 358. A read queued if its connection was read 125 ms late, which one block's replies can cause. Once 500 were queued, all queued, and a queued read needs a write of its own. So the gateway stayed in its dearer state.

One core of a busy machine with IFMA gave these p99s, in seconds:

| A proven read queues | 5,200 payments a second and their reads: payments; reads | `gateway-reads`: payments |
|---|---|---|
| 125 ms late, or behind 500 | 6.6, 7.5; 6.6, 6.9 | |
| 400 ms late | 2.32, 2.36; 0.21, 0.29 | **3.31**, 2.94, 2.90 |
| **400 ms late, or behind 500** | 2.32, 2.37, 2.33; 0.29, 0.54, 0.24 | 2.14, 2.12, 2.14 |

With the second rule, `gateway-connections` gave 2.10, 2.10 and 2.08 s. The floods shared three cores with the other nodes, and the rates that they reached were not recorded. **The trap is only harder to enter:** a stall of 400 ms near the limit can still spring it. It was [removed later](a-full-link.md#the-trap-near-the-limit).

With the last rule (7b93f157), `bench/target gateway` ran for 10 s on that machine, unaudited. On 8 cores that were seen to be free, payments' p99 was 2.51, 2.70 and 2.48 s, and that of reads 209, 458 and 260 ms, with 6.2 to 6.5 cores used.
Three runs just before, on 8 other cores, **all failed**, with 4.6 to 4.8 cores used. Other work had priority there, and held at least two of them a minute later. The quiet machine has not run this build.

## A gigabit

| Option | |
|---|---|
| Leave out a header that the client holds | Not built. A phone seldom reads twice in one block, so it would flatter the benchmark. |
| Leave out the leaf's other keys, which the client saw last time | Not built. It saves 224 bytes, but only on a second read, and clients must remember them. |
| **Leave out runs of zeros, two repeated hashes, and the JSON** | It needs no state, and a dozen lines in a client. |

`gateway-gigabit` wrote 859, 863 and 841 Mbit/s on the quiet machine, with TLS and its disk, and without TCP's headers. That is with 2 million accounts. With 200 million a path is 224 bytes longer, which makes 0.97 Gbit/s by calculation: over a gigabit once it is in packets.

## Reads at full size

The logs of [those runs](a-country-at-full-size.md) show two causes. Neither scene was changed or run again.

- **The storm's slow reads were all on connections that were still being opened.** In B's first five seconds, their p99 was 2,575 ms, while the connected wallets at the same gateways had 317. After that it was 331. In A those figures were 1,959, 343 and 238. With `--connections 0` a load dials only when its first read is due, and one connection of a pool at a time. A first read takes three round trips, so from 220 ms away none can meet 500 ms. With the default of 200, a load connects before it begins.
- **In C's surge, up to 24% of reads were slow, for seven seconds,** in all five regions. In those seconds the busiest gateway's host withheld 4.3 of its 8 cores, and it sent 295 segments a second again, where no other gateway passed 6. Blocks reached it on time. The trap above may have lengthened that.

## Every other call

`bench/calls` times the calls, streams and commands of wallets. These are single runs on four busy cores, over loopback. With 3 payments nothing took over 0.25 s, and a read of one thing took the same with 130,000.

| With 130,000 payments, in seconds | Go | TypeScript | Command |
|---|---|---|---|
| Pay them; order them again | 6.9; 2.7 | 33; 16 | 8.9; 5.2 |
| Pay one more, opening the store | 1.1 | 1.5 | 1.4 |
| A statement | 1.7 | 12 | 4.1, or 2.3 as CSV |
| `Incoming` | 2.2 | 20 | |
| Events | 1.8 | 4.1 | |
| Reconcile an empty store | 4.8 | 9.2 | |

- Go's store now parses on every core: 100,000 lines took 715, 637 and 660 ms, and then 539, 348 and 327. The statement's table is now buffered, which was not timed.
- TypeScript's profile is flat: signatures, hashes and garbage. Node's own SHA-256 would save 1 µs a hash, and was not used.
- **`Incoming` reads a backlog once if it is anchored already.** It asks for the anchors while it adds up, and asks the base node only as it yields. For `final`, `bench/receive` went from 11,500 and 11,200 a second to 14,200 and 13,700 in Go, and from 2,400 to 4,000 twice in TypeScript. Those runs were not made by turns.
  What lies beyond the first 65,536 receipts, or 32,768 in TypeScript, is still read twice, to bound memory.
