# Overload among quick blocks

**The problem.** Four signers held 250,000 a second with 2 s blocks. With quick ones, 300,000 offered carried 78,000 to 174,000.

All runs here are from one machine of 32 virtual cores with AVX2 and no IFMA, which ran 4 signers, 2 producers, 2 gateways and the load. They lasted 10 to 12 s after the warm-up, and were not audited unless that is said. `bench/target quick-overload --timeline` plays the scene.

## What the trace showed

Offered 400,000, blocks carried 56,000 and 55,000 while the host withheld a third of the cores, and 142,000 when it did not. Each outbox grew to 1.7 million, 12 million tries timed out, and a gateway took 80 to 108 µs for each transfer that was confirmed. Signers were mostly idle.

1. **Nothing was refused unless blocks were full,** which means that they carried all the promises. A machine that cannot do that had no limit but memory. The queue passed the 4.8 s for which a client waits, and the client then gave the same transfers to the other gateway.
2. **Even in full blocks the room was 8 s of the promise.** That is four slow blocks, but twice a client's patience.
3. **Limits that counted one block.** The collector's headroom went by the last block's size, so it was a fortieth of what it should be. The chain kept 16 MB of blocks in memory, which is 0.4 s, so whoever was late read the disk.
4. **Searches that counted blocks.** A batch's waiter looked through every block since its last look, for each transfer, and again at each sweep.
5. **A refused batch came back every 200 ms,** since the bare load's pause followed the interval. The shipped clients heed `Retry-After`, and the load now does. That is a change of the workload: with 2 s blocks it paused a second.

## A queue that goes by what blocks take

Once a client's transfers are late, it may hold what blocks have lately taken in 1.6 s ([the rule](../docs/protocol/floods.md#what-a-producer-owes)). [An earlier page](owed-and-spare.md#options) turned down an outbox that is always bounded, since a stranger could have honest senders refused. Two things answer that. The limit is never less than 1.6 s of the client's own confirmations, so a client that is being served outgrows it. And 1.6 s is longer than any wait that a gateway lets pass, so a producer that throttles is complained of as before.

A sender's nonces are scattered over gateways once any is refused. The limit therefore also sets the client's reach, which already kept room for the nearest nonces when memory ran out. With 2 s blocks nothing changed.

## What each change gained

| Change | By itself |
|---|---|
| The limit; the collector, the kept blocks and the search; the archive packs once | 55,000 to 142,000 before; 137,000, 195,000 and 182,000 after; with refs 185,000 to 191,000. Timeouts fell from 12 million to 0.1 to 1.6 million. These were not timed apart. |
| The archive gives way, and the load heeds `Retry-After` | Nothing that showed: 149,000, 180,000 and 180,000. The gateways used 2 cores less, which the machine then left idle. |
| A limit outlasts the pause before a retry | Without it, a queue that had drained lost its limit, and 800,000 came in at once. Timeouts fell from 360,000 to 900,000, to 24,000 to 140,000. The rate stayed. |
| Eight threads for each node, in place of 16 for a signer and 32 for the rest | 177,000 to 218,000, in one pair. In calm at 180,000, the p99 fell from 370 to 185 ms. This is the devnet's doing: on one machine, 32 threads take in payments with the time that blocks need. |
| Promises of 80,000 each, which the machine can keep | 177,000 to 226,000, and 16 hand-offs to 3; with refs 199,000 to 197,000, and 8 to 6. One pair each. |

Offered 250,000, blocks carried 228,000, so overload costs up to a fifth of the ceiling. The last changes were not run three times, nor for a minute, and no run of overload was audited.

## Why quick blocks seem to lower the ceiling

In calm at 180,000 a second, one run each, in µs for a transfer:

| | Signer | Producer | Gateway | Cores |
|---|---|---|---|---|
| 2 s blocks | 7.9 | 11.7 | 19.9 | 18.0 |
| Quick blocks | 10.1 | 14.0 | 27.1 | 22.8 |
| Quick blocks, with refs | 10.5 | 14.4 | 28.2 | 23.8 |

Most of the gateway's difference is false. A segment is 64 blocks, so a run of under two minutes with slow blocks never seals one, and a quick run seals one every 3 s. The rest was not traced further than this: a block costs each node three pairings and a sync whatever its size, and smaller blocks share fewer hashes of the state tree.

**Refs cost 4%** of the machine's time, against a bound of 10%.

## The archive's share

At 24,000 a second the archive was a third of a gateway, and on machines of their own 25 to 40%.

| Change | By itself |
|---|---|
| A segment reuses the pages that the tail made | Half of the packing, which was 11%. The last second of a segment is often sealed before the tail has it. |
| Each packer keeps its own compressor | 1.7 to 0.9 µs for a transfer, or 1.8 to 1.3 where senders differ. A shared one goes through a table for each core in turn. |
| The scrub unpacks 10,000 transfers a second, and checks the rest by their objects' hashes | 8% of a gateway to 2%, at 30,000 a second. Files for SQL that are skimmed are checked only for their ends. |
| Sealing, merging and scrubbing give way for up to two minutes | Up to a quarter of a gateway, during a surge or a backlog. It flatters any run of overload that is shorter than that. |

Turning zstd's entropy coding off gained 0.3 µs at best, and was left.

## A second gateway

A batch waited out a frozen gateway, for a p99 of 5.8 s, since only lone payments were hedged. To hedge every late batch would double an overload, so a batch first asks its own gateway for its status, and moves only if that is silent for 250 ms. And a surge on many machines collapsed as every wallet hedged at 712 ms. A hedge now waits while the second gateway's own oldest transfer is as late.

With 4 signers in five regions at 1,500 a second, on four busy cores, one audited run each of `bench/quick` had no late second, and a p99 of 1,191 ms with a frozen gateway, 1,207 with an unheard one and 1,167 with a slow disk.

## Not built

- **Batches round the pool.** The builder is not the limit. Taking and executing is 11 to 15% of the acting producer, or 1.4 µs, which fills at 700,000 a second. The pool as a whole is 2.5 µs at each producer, of about 115 for the network.
- **A gateway that trusts the certificate for other gateways' signatures.** It would save 4 to 7 µs at each. But then a quorum could spend anyone's money without a gateway noticing.
- **A narrow HTTP/2 window while a client is being refused.** A refused batch still crosses the link whole, which here is 1.5 million transfers a second and about two cores. Clients that insist on finishing a body would stall.
- **`quillway send` with no `--ref` still waits for its survey,** about one trip to the farthest gateway. Its ref is minted from a checkpoint, and a false one could pay twice. A random name would need the account's past to be read.

## What is in the way

**The processor.** The network takes about 115 µs for a transfer when the machine is full, and that is at 27 cores. Eight nodes check every signature, which is 40 µs of it from bulk senders, and over 80 when every sender differs. So 250,000 distinct senders need 45 cores without IFMA: 140,000 took 26, with a p99 of 398 ms.

**Hand-offs.** Where the network carries less than it has promised, owed transfers wait 1.6 s under every producer, and gateways rightly complain of each.

**Deleted:** the bound of 16 MB on kept blocks, and the waiter's search of each block. The old limits remain, for slow blocks.
