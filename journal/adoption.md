# Adopting orphaned blocks, against replaying their transfers

*Written afterwards,* from [the protocol](../docs/protocol/finality.md#reorgs) and git. The protocol has adopted since it was
first described (5409afd). Replay was never built, so there is no code or figure for it: the verdicts are reasoning.

**The problem.** A 3-deep base reorg orphans three tenures. At the peak that is 300,000 confirmed transfers with 20 s base blocks,
and nine million with ten-minute ones. People have acted on them. They must be on the winning fork, once each and in order, while
no height is signed twice and no client is shown an older state.

| Option | Verdict |
|---|---|
| Void the orphaned blocks, as Stacks does | It loses confirmations. |
| Void them, and have the new producer replay their transfers into new blocks | Signers must sign a second block at each height, so two certificates would no longer prove a lie. Balances go back until the replay ends, or reads stop. Every node needs a way to undo blocks, receipts name blocks that are gone, and the pause grows with the number of transfers. |
| **Keep them: the new tenure builds on the signed tip** | Nothing is undone or executed again. Only the anchor is posted anew. |

Adoption has no code of its own in the voting rules. Signers pledge only for a block on the signed tip, reorg or not. So the path that
runs once in a long while is the one that runs for every block, and the accounts and the block log have no undo.

**What it costs.**

- **No balance may ever depend on the base chain.** There is no block reward, fees go to the producer that the header names, and a
  deposit from the base chain would have to wait until it was final.
- **A block must be checkable without the fork that elected its producer.** So a turn's first block carries its mandate, and a node
  that never saw that fork takes a quorum's word for the ranking.
- **A producer keeps the fees of a tenure that was orphaned.** The base chain decides who goes next, and not what has been signed.
- **`anchored` can go back to `confirmed`,** and clients must expect that.

**Measured,** in single runs at 5,000 transfers a second, each with a clean audit:

| Commit | Network | Adopted | p99 after the reorg | p99 in calm |
|---|---|---|---|---|
| 39d571d | [7 signers on one machine](../bench/BASELINE.md) | 259,602 transfers | 2.08 s | 2.08 s |
| 8a8de91 | [192 signers in five regions](measurements.md#at-full-size) | three base blocks' tenures | 2.46 s | 2.47 s |

`TestAReorgAdoptsTheOrphanedTenures` and the drill `reorg` hold it to that. The drill `bad-block` has a producer that leaves the orphaned
blocks out, and is refused.
