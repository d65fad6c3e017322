# Gathering votes

Each of a block's three steps needs 70% of the votes in one place. Two ways were built first, and then
[a third](#tellers), which is the one in use:

- **All to all.** Every signer sends its vote to everyone, and everyone adds them up. One hop a step,
  and 120,000 messages a block at 200 signers.
- **Through the producer.** Signers vote to the producer, which sends each certificate on. Two hops a
  step, and about 1,400 messages. A signer falls back on all to all when the turn is in trouble.

## On one machine

200 signer processes with skewed weights on 32 quiet cores (AMD EPYC), 1 million accounts, 2,000 transfers
and 8,000 reads a second for 20 s, with `bench/measure` at commit 684c0a0. The two ways ran alternately,
and every audit was clean. The faults hit 82 signers that hold 29.3% of the weight.

| | All to all | Through the producer |
|---|---|---|
| Calm, p99 of three runs | 2,976, 3,035, 3,099 ms | 2,380, 2,429, 2,519 ms |
| Calm, cores used by all signers | 18.6 to 21.2 | 14.8 to 15.0 |
| Calm, from checked to certified | 450 to 506 ms | 142 to 155 ms |
| Killed, p99 (one run) | 2,478 ms | 2,265 ms |
| Lying, p99 (one run) | 46.8 s, and a fifth unconfirmed when the load gave up | 17.0 s |
| `drill equivocation` (one run): blocks resumed after | 3.9 and 4.9 s | 3.0 and 3.9 s |

Here there is no distance and each signer has a sixth of a core, so this shows what the messages cost and
not what the extra hops cost: all to all takes about 50 ms of each signer's CPU for each block. Liars
hurt both ways. They forge votes, and whoever adds votes up must search for the forged ones at a pairing
a step: 200 nodes at once, or the producer alone until the turn is in trouble.

## Making all to all cheaper

Signers do not need each other's signatures in a hurry: they need the certificate only by the next proposal.
Since 91eeb18 they send signatures to gateways and producers alone, and the producer brings them the
certificate. That is a third of the messages, at no cost to a wallet. The same commit sets a past forger's
votes aside until a height has waited a second, so that the search is not repeated for nothing. On one
machine calm p99 became 2,671, 2,751 and 3,142 ms, and with liars 26 s.

## Across regions

200 signers on 25 machines in five regions, 5,000 transfers a second, one run each:

| | All to all (1e7cc3e) | Through the producer (a47c90c) |
|---|---|---|
| p50 | 1,489 ms | 1,631 ms |
| p99 | 2,445 ms | 2,630 ms |

**All to all stayed,** until tellers replaced it in 825df2f. It lost on one crowded machine and won by 185 ms where wallets actually wait, and there
its cost was a few percent of a core. Gathering through the producer came in 49e9641 and was removed in de25591.

## Tellers

In a profile of 30 signers among 200, reading and writing links took a third of the time, and the rules with their pairings
under a tenth. So the thing to cut was messages. Now pledges and locks go to the producer and to 16 *tellers*, the heaviest
signers that can be reached, and each teller sends the certificate to the signers that are none: about 6,500 messages
a step in place of 40,000. A signer takes the first that comes, which is from a teller near it. So the added hop is a short
one, though no node knows anything of regions. A set of up to 16 works as before.

The heaviest, because their own votes count most and so should take no added hop. If all 16 are mute, the producer's
certificates carry the block, at the price of the table above. Votes that are repeated, or cast in a failing turn, no longer go
to every signer either: that had answered a busy machine with 120,000 more messages a second.

What it costs: a signer that is no teller cannot see who is voting, and a region with no teller waits for another's.

Old is 84a0c15. New is that with the changes of 8117300, e2d75bd and 825df2f, run before they were rebased onto other work. It has the
changes to forgers below and [to relays](spreading-blocks.md#slack-for-the-producer) too, which were not timed apart. They ran
alternately, and every audit was clean.

| | Old | New |
|---|---|---|
| `bench/row scale`, p99 | 2,847, 2,578, 2,695 ms | 2,417, 2,417, 2,429 ms |
| From checked to certified | 396, 315, 323 ms | 178, 174, 172 ms |
| Read p99 | 385, 317, 507 ms | 152, 156, 133 ms |
| Cores used by all signers | 19.7, 17.2, 17.3 | 15.6, 15.5, 15.9 |
| `bench/row liars`, p99 | 32.7, 21.1, 27.8 s | 2.88, 2.83, 2.84 s |
| Hand-offs in those runs | 10, 9, 5 | none |
| 50 signers in five emulated regions on 8 cores, 200 a second, p99 | 2,445, 2,433, 2,413 ms | 2,433, 2,427, 2,429 ms |

The last row is the one that gathering through the producer lost. It flatters tellers: signers are dealt round the regions
by weight, so each has three, and there is no distance within one.

Tellers have since run [on separate machines](measurements.md#at-full-size), one for each signer, in five regions. The calm p99 was 2.47 s with
them (8a8de91, with 192 signers up) and 2.45 s all to all (84a0c15, with 200). That is one run each, on two networks and with other changes between
them, so it shows only that the added hop costs little. With 21% of the weight forging votes it was 2.8 s.

The first version had a teller announce a signature certificate only to signers that are none.
`TestSignersNeedNoProducerToLearnThatABlockIsSigned` failed: whoever has the certificate stops repeating its signature,
which left one teller short until gossip reached it. It now goes to every signer.

## What a forger costs

Setting forgers aside had not been enough. Every node made the same search, and convicted the same double voters at two pairings
each, all at once. Once that had held a height up for a second, forgers' votes were taken again, a genuine one earned a pardon, and
the next forgery began another search. That account is from reading the code; the liars' runs were not profiled. Now:

- Votes that have passed a check are kept as a sum, and not checked again. A search takes under two checks for each vote,
  and about 16 for a lone forger among 140. So liars that take turns gain only that, once each.
- A past forger's vote is kept, but never mixed with others. It is checked alone, and only if a quorum has waited 500 ms
  for it. Only that earns a pardon, so voting truly now and then buys a liar nothing. One that is needed, is pardoned and
  forges again costs another search, and is then unheard for twice as long, up to about a minute.
- Nobody is blamed but for its own vote, from its own link, checked alone.
- After eight charges of voting twice in a row, one is tried every 250 ms, and the rest wait, signers' before strangers'.

The first search is still on a block's path. In `bench/row liars` the lying begins before the warm-up, so its p99 shows
what liars go on costing, and not that first block. Those liars also still send their votes to everyone, from the same 32 cores.

## After a partition among 200

The first `bench/row equivocation` with tellers (26d4c0b) took 76 s to clear its first backlog, on a contended host. It was not only
contention. On 28 cores of another machine (Intel Xeon), whose host took next to nothing, 23949b0 took 85 s. The blocks showed where the time
went. Each row is one run of the first scene, with 60,000 to 70,000 transfers waiting:

| | First block | From its seal to the next one's | Hand-off for `late` | Transfers sealed within 10 s of the first |
|---|---|---|---|---|
| Before tellers (84a0c15) | 10,240 | 2.4 s | no | 69,632 |
| 84a0c15 again | 4,096 | 2.0 s | no | 60,416 |
| 23949b0 | 12,288 | 9.6 s | yes | 24,576 |
| 23949b0 again | 12,288 | 7.0 s | yes | 24,576 |
| Nothing streamed ahead | 12,288 | 5.4 s | no | 40,792 |
| And failed turns' blocks abandoned | 18,432 | 3.2 s | no | 70,488 |
| The same again | 12,288 | 3.9 s | yes | 64,344 |

The simulator ran at idle priority beside the first, third, fourth and fifth. In a profile of nine signers during the wait, 69% of the time went on transfers'
signatures, and 2% on the rules. By the logs, much of that was for two blocks that were never signed:

- **The next block.** The producer streamed it while its parent still waited for votes, and each report of progress drew more. With every
  core busy the votes crawled, the producer was then `late`, and the stream was thrown away. Now, while [the window](sizing-blocks.md) is
  narrowed, nothing is streamed ahead of a proposed block. Signers that keep up are sent work ahead as before.
- **The liar's last block.** A signer went on fetching and checking it after its turn had ended. Now it is abandoned, unless a certificate names it.

Both wastes are older than tellers. The liar's blocks have been larger since 66051c3, and tellers add a hop to each step, which is dear
on a machine with no core free; which of the two exposed the waste was not measured. The 76 s came before 66051c3, so neither its window nor its
small chunks caused that run. My other suspect, that a lagging signer drops a certificate that comes early, was not tested, and is unchanged.

The drill makes a slow recovery look worse: it begins its second partition about 30 s after the first heals, and what is left of the backlog
sits that out too. Whole drills, one run each, with clean audits:

| | Resumed | Backlog cleared | p99 with no partition |
|---|---|---|---|
| Before tellers (84a0c15) | 5.4 and 6.3 s | 21.7 and 14.2 s | 3.9 and 4.1 s |
| 23949b0 | 11.6 and 10.1 s | 85.0 and 44.5 s | 14.9 and 4.3 s |
| With both changes | 4.4 and 3.7 s | 23.7 and 8.4 s | 3.2 and 3.6 s |
| The same again | 7.1 and 7.6 s | 23.3 and 13.4 s | 3.4 and 3.0 s |

So recovery is back to what it was before tellers, and no better. The first backlog still misses its 15 s: every transfer is checked 200 times on the same cores, and the load, which shares them, ran
up to 4.4 s late (p99). Neither change has been timed on separate machines.

## Not done

Hashing to the curve, decompressing points and fsyncs were left alone: each was about 3% of a signer's profile or less. Transfers'
signatures were a quarter. The longest stage is now the check of the block, 154 to 176 ms, which includes the last, partly
filled batch of signatures.
