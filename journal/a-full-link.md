# A gateway whose link is full

**The problem.** In [a country's storm](a-country-again.md), 75,000 proven reads a second filled one gateway's 1 Gbit/s. Payments' p99 went to 5.2 s, and that of reads to 1.9 s.

`bench/target gateway-storm --link 1000` now plays that gateway on one machine, in a network namespace of its own. The link has packets of 1,500 bytes, Ethernet's framing, a queue of 200 ms and no delay.
At a tenth of the rates and of the link, the old code confirmed 21 payments a second of 600, since requests that timed out were sent again.

Two things hold for all the figures below.

- **No run had 200 million accounts.** They had 2 million or fewer, and 4 signers. *Padded* means a build that adds an unknown HTTP/2 frame to each proof: 248 bytes to a read, for seven more hashes and 200 signers' bitmap, and 24 to a payment.
- *At a tenth* means `--scale 0.1`, on four cores of a busy machine.

## Where the bytes go

These are worked out for 200 million accounts and 200 signers.

| Bytes | A read | A payment's answer |
|---|---|---|
| The Merkle path | 800 | 512 |
| The leaf's keys; its balances and nonces | **256**; about 70 | |
| The transfer, and the JSON | | **about 400** |
| The header's turn, producer and epoch | **about 135** | about 135 |
| The header's zeros and repeats | gone already | **about 130** |
| The rest of the header, and the certificate | about 230 | about 230 |
| HTTP/2, TLS and one packet | about 140 | about 140 |

What is in bold can now be left out, and then a reply fits one packet. The list of signers was never in it. The path is the floor, and is over 60% of what is left of a read.

| Option | |
|---|---|
| Leave out a signed header that the wallet has | Not built. It would save 370 bytes, but a phone seldom reads twice in one block. The load's thousand clients do, so it would flatter the benchmark. |
| **Leave out the keys and the tenure of the wallet's last proof** | It saves as much, and the keys stay good for ever. |
| Leave out the path's low hashes if they are unchanged | Not built. It would save about 200 bytes after ten seconds and none after an hour, and each request would need fingerprints. |
| Leave out the state root, which the path gives | Not built: 32 bytes, for climbing the path twice. |
| **Answer a lone payment with its receipt alone, less the transfer** | A block's answers leave together, so their size is how long reads wait. |

A client puts the whole proof together again, and then checks it with the same code as before. If that fails it forgets what it held, which retired keys may have given it.

**The load's share of repeated reads is our assumption.** It is three in four, as for a wallet that is opened for each payment and reads four times, since the shipped clients save no proof. The load does not really read an account again: it derives the leaf's keys from the genesis.

| The storm at a tenth, with room to spare; one run each, in Mbit/s | 2 million accounts | Padded |
|---|---|---|
| Every read is a first one | 89 | 108 |
| **Three in four are repeated** | 71 | 90 |
| All are | 66 | 83 |

So a storm of nothing but first reads does not fit. Short receipts then took the 90 to 86, and on a link of 100 the reads' p99 from 138 ms to 72, 74 and 71. For `gateway-gigabit` they took 83 to 77, and 335 ms to 172, 178 and 167.

Two smaller changes were not measured alone. Each new `content-length` went into HTTP/2's table of headers, and pushed out those that every reply has. And the Go client now resumes TLS sessions, so certificates come once.

**A first read still takes three round trips:** TCP's, that of TLS, and its own. With no token it also waits for the signers. From 220 ms away that is over 500 ms. Go's TLS takes no early data over TCP, and TCP Fast Open needs a cookie from an earlier visit, so we built neither.

## Payments first

| Option | |
|---|---|
| The operator gives the link's rate | Not built. No default is right. |
| Hold reads back on a connection that has unsent bytes | Not built. A phone has one request open, so its own connection shows nothing. |
| Take retransmissions as the sign | Not built. Mobile networks have them at any load. |
| The probes of [peers' links](peer-links.md) | They need peers that echo, and a majority that is honest. |
| **Ask the kernel what clients have acknowledged** | It also says how wide the link is. Package `uplink` has the rules. |

Two gateways ran at a tenth, of which one had 50 Mbit/s for the 67 that it needed. These are three audited runs each, in turn (f768d78cf).

| | Payments' p99, s | Reads' p99, s | Packets dropped a second |
|---|---|---|---|
| No pace | 4.40, 4.86, 4.44 | 2.7, 3.4, 3.1 | 3,300 |
| **Paced** | 2.40, 2.49, 2.35 | 1.8, 1.9, 1.5 | 130 to 260 |

The padded storm of first reads alone had 2.42 s in one run, and one read in ten at that gateway was refused.

What failed on the way:

- Reads that were answered at once were not counted against their guaranteed eighth, so they seemed always to be owed it, and often no queue began.
- A pace of 95% of the width never drained its queue, since the width is a maximum of noisy samples.
- A rise that went on until replies were late left seconds of backlog. It now ends once more is written and no more is delivered.
- A refusal is a quarter of a read, so with retries refusals filled the link. They now get a third of it.
- Asking about every connection took 4 to 7% of a core with 13,000. A few hundred now stand for all. With 2,000 connections on that thin link, payments' p99 was 2.97 s. It was 4.1, 4.2 and 12.5 s in three runs on cores that other work was using too.

On real links in five regions, the pace came on once, for ten seconds as a surge began, and refused nothing.

### What is left

- A flood of five times the link, beside wallets with connections of their own, left payments a p99 of 4.1 s, against 48 s with no pace (one run each of `gateway-reads --link 100 --rate 60000`).
- With no other gateway, refused reads come back until even refusals have no room. They then use their connections' credit, and payments on those same connections wait in the client: 26 s in one run, at a tenth on 55 Mbit/s.
- Behind a proxy, the gateway sees only the proxy's acknowledgements.
- A quarter of the active addresses, drawing a quarter of the bytes, can feign a full link. They can lower the width by half at most, and keep it from rising. Only a model has played that.

## The trap near the limit

[A stall could leave a gateway overloaded for good](serving-without-goroutines.md#the-trap-near-the-limit), because a queued read needed a write of its own. Now one connection's queued reads share a turn and a write, as they would have if they had been answered at once.
One core had 4,500 payments and 18,000 reads a second, and was paused for 700 ms. These are three audited runs of 20 s each, in turn.

| | Payments' p99, s | Reads' p99, s |
|---|---|---|
| A write for each | 7.9, 10.3, 10.4 | 7.2, 9.5, 9.8 |
| **Shared** | 2.99, 2.49, 2.56 | 0.96, 0.63, 0.68 |

**A wrong guess** was to end the shared turn after 1 ms, as a block's replies do. That passed on real processes, but the test in simulated time stayed overloaded: the wait for a core used the millisecond up. It now ends after 64 reads.

## The targets

These are three runs each of 8 to 10 s, on a quiet machine of 32 cores without IFMA. They ran 5eff4a0fb, which has neither short receipts nor the sample of connections. All but `gateway` ran two networks at a time.
Every audit was clean, except that today's audit cannot read 82e19f7's gateways.

| `bench/target` | Payments' p99, s | Reads' p99, ms | |
|---|---|---|---|
| `gateway-cost` | 2.14, 2.15, 2.13 | 115, 31, 39 | 350, 288 and 305 µs, against 853, 772 and 753 for 82e19f7: **41.0**, 37.3 and **40.5%** |
| `gateway` | 2.37, 2.27, 2.35 | 203, 116, 209 | 6.2 to 6.8 cores |
| `gateway-gigabit`, padded | 2.44, 2.57, 2.52 | **566, 604, 553** | 838 to 859 Mbit/s of 1,000 |
| `gateway-storm`, padded | 2.15, 2.14, 2.17 | 445, 435, 451 | 884 to 896 Mbit/s of 1,000 |

With the cap, the load's own lateness had a p99 of 100 to 170 ms, which counts in those waits. The miss is what led to short receipts: 30,000 answers took 0.4 s of the link.

With both changes (6c5a5ea01), on another such machine, whose host withheld some time in the first run of each:

| `bench/target` | Payments' p99, s | Reads' p99, ms | |
|---|---|---|---|
| `gateway-cost` | 2.12, 2.19, 2.13 | 76, 62, 56 | 359, 324 and 316 µs, against 937, 785 and 837: 38.3, **41.3** and 37.8% |
| `gateway-gigabit`, padded | 2.72, 2.61, 2.51 | **623**, 500, 463 | 781 to 795 Mbit/s, and no packet dropped, against 4,200 to 5,800 a second before |
| `gateway-storm`, padded | 2.34, 2.21, 2.19 | 373, 380, 438 | 868 to 880 Mbit/s |

In those runs of `gateway-gigabit` the load's own lateness had a p99 of 386, 220 and 155 ms. At a tenth it had 6 ms, and reads met their target easily. So we suspect the cap, whose one queue every packet of the namespace passes through, but did not show it.
The cost is at its target, with no margin. At `--scale 0.25`, on the busy machine, it was 50, 49 and 45%.

On one core of the busy machine, in audited runs of f768d78cf, payments' p99 was 2.20, 2.35 and 2.74 s in `gateway-reads`, and 2.11, 2.06 and 2.07 s in `gateway-connections`. The floods shared three cores with the other nodes, and the rates that they reached were not recorded. The handshakes left the gateway's core 15 to 24% idle.
