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

**All to all stayed.** It lost on one crowded machine and won by 185 ms where wallets actually wait, and there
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

Old is 84a0c15. New is e2ef2e4, which is that with the three commits that were rebased to end in 825df2f; it has the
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
by weight, so each has three, and there is no distance within one. Tellers have not been run on separate machines.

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

## Not done

**Recovery from a partition among 200 has not been shown to gain, and may have lost.** `bench/row equivocation` ran to its end
once, on 26d4c0b, with no old run beside it. It passed and resumed in 4.2 s, but the first backlog took 76 s, the worst on record;
only that scene's figures were kept. The host was contended: its processors waited 232 s in all, against 1 to 14 s in the runs above.
Another suspect is that a signer which lags drops a certificate that comes early, where it used to keep early votes. Three runs before
it were cut off by too short a time limit, during their audits, and left no figures.

Hashing to the curve, decompressing points and fsyncs were left alone: each was about 3% of a signer's profile or less. Transfers'
signatures were a quarter. The longest stage is now the check of the block, 154 to 176 ms, which includes the last, partly
filled batch of signatures.
