# Gathering votes

Each of a block's three steps needs 70% of the votes in one place. Both ways were built:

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

**All to all stays.** It loses on one crowded machine and wins by 185 ms where wallets actually wait, and there
its cost is a few percent of a core. It also finishes a block without the producer, and shows every signer who
is voting. Gathering through the producer came in 49e9641 and was removed in de25591. Regional collectors were
not built. Liars were not measured across regions.
