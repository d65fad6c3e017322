# The ceiling of quick blocks, and an overload of minutes

**The questions.** Are quick blocks still slower at the ceiling than 792f9efc's? Do they carry 250,000 a second when offered 400,000 for five minutes? And did the bug fixes since e266838b slow the calm path?

**They are still slower, the overload carries about 200,000, and the fixes cost nothing that shows.** The large runs are from quiet machines of 32 cores with AVX2 and no IFMA. Their hosts withheld up to three cores on average.
Nothing at the ceiling was audited, so these are rates and costs, and no figure of a wait counts.

## Against 792f9efc

`bench/target ceiling --seconds 15`, with 100 ms blocks and 250,000 a second offered, in turn. The new code is 8898f9be.

| | In blocks, a second | Cores | Hand-offs | The load kept to its plan |
|---|---|---|---|---|
| 792f9efc | 166,000; 209,000; 249,000 | 25.4; 23.1; 24.5 | 2; 3; 0 | No; yes; yes |
| New | 183,000; 218,000; 232,000 | 21.7; 23.2; 24.1 | 1; 2; 1 | No; no; yes |

The host grew quieter from pair to pair. The new code carried more in two pairs, but its p99 was longer in the last two, and only the old one ever kept up.

## The overload

`bench/target quick-overload --seconds 300`, with refs and every disk in memory, confirmed 38 million in 202 s. That is 189,000 a second, and sampled seconds had 173,000 to 306,000, with no downward trend.
Each outbox stayed near its limit of 180,000, and a block was seen 150 to 280 ms after its seal until the archive stopped giving way.
**The load's process then ended with no message.** We take it that the machine ran out of memory: the archive gives way for two minutes, signers keep two copies of each block until it has them, and all that was in memory. So five minutes have not been run at this rate.

On four busy cores, with 4 signers, 2 producers and 2 gateways, and 50 ms blocks:

| Load | For | In blocks, a second | What happened |
|---|---|---|---|
| 80,000 with nonces | 330 s | 9,000 | The load drops what is 30 s late. Each gap strands all of its sender's later nonces, so from 110 s both outboxes held little else. The benchmark now uses refs. |
| 64,000 with refs | 240 s | 18,000 | With 2 million open, nearly every try ran out of time, and paid transfers came again and again. That led to [a bug](bugs/bug-e266838b-resent-batches-never-finish.md). We compiled on the same cores meanwhile, and did not run it again to the end. |
| 70,000 with refs, at most 300,000 open | 150 s, twice | 43,600; 43,000 | About 50,000 for two minutes, and 35,000 once the archive took its share. 23 and 25 hand-offs, since that is less than was promised. |

No node crashed or stopped, and no gap between blocks was over 3.1 s. In the first run each node's memory was level from two minutes on. The load's own grew to 18 GB.

## The fixes since e266838b

Four signers at 15,000 a second with refs and 100 ms blocks, in turn on four cores with IFMA, in µs for a transfer:

| | A signer | A producer | A gateway |
|---|---|---|---|
| e266838b | 12.5, 12.7, 14.1 | 16.3, 16.0, 18.0 | 33.7, 32.9, 36.1 |
| a6a32654 | 12.9, 12.9, 13.6 | 16.9, 17.3, 17.0 | 34.8, 35.5, 34.9 |
| With [sixteen hashes at a time](sixteen-hashes-at-a-time.md) | 11.6, 11.9, 12.1 | 15.5, 15.7, 16.3 | 32.0, 31.7, 34.0 |

The first two rows' ranges overlap, and so did those of the pool's `BenchmarkStages`. A cost of up to 5% would not have shown.
`bench/quick calm --seconds 20` with 50 ms blocks filled the quiet machine under both, and the audits were clean. The p99 was 7.6 (void), 3.0 (void) and 2.7 s for e266838b, and 1.1, 4.8 (void) and 3.1 s for a6a32654.

## What is in the way

**Signatures, where there is no IFMA.** They are 40% of a signer in calm, and 54% at the ceiling; there they are 42% of a producer and 26% of a gateway.
The field's arithmetic is over two thirds of that, and a square root for each signature cannot be shared. Larger batches would spare under a tenth, by count. So we left that code alone.

**Probably the pool's one lock.** In the overload a quarter of the machine was idle, signers checked a block in 40 ms, and the backlog lay between the outboxes and the builder.
On four cores, 28% of a producer's time was under that lock: adding 11%, taking 7%, sifting 6% and settling 4%. At the quiet machine's three cores for the acting producer, that is over four fifths of one. We did not measure waits for the lock there.

**Calm on one machine** was not run again with 100 ms blocks and these changes. A processor without IFMA gains little from them.
