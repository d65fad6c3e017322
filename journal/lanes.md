# Lanes: letting signers see what waits

**The problem.** Signers cannot see which transfers a producer leaves out. They rely on a listed gateway's complaint, which nobody can check,
and most of `tenure/backlog.go` exists to limit what a lying gateway gains by that. With *lanes*, each listed gateway would spread signed
batches of its transfers to every signer. A signer would then time the backlog itself, and need no complaints.

We modelled two ways to use lanes in the simulator, and built neither for real. The model is
[a patch](../bench/results/search/lanes.patch) to f6bf1b3, and its runs are in [lanes.txt](../bench/results/search/lanes.txt). All times are simulated.

- **No pledge.** A signer refuses a block that leaves out a transfer which it has held for 1.2 s.
- **A cause.** A transfer that a signer has held for 4.2 s is a cause for a hand-off, and never a reason to refuse a block. This model also
  shortens a producer's grace to 2.5 s, lets any turn's first block come early, and holds elections back during a backlog.

## What an attacker gets

Each figure is the worst p99 that [the searching adversary](searching-adversary.md#breeding-from-saved-attacks) found, with 30% of the weight and a
listed gateway helping. Lanes were given links that pass any batch at once, and far shorter searches, so the table favours them.

| The attacker has | Complaints, as built | Lanes: no pledge | Lanes: a cause |
|---|---|---|---|
| One standing producer of four | 9.9 s | 12.0 s | 6.8 s |
| One standing producer of two | 11.1 s | 13.2 s | 6.9 s |
| Outsiders that win every election, and one standing producer of four | 11.1 s | 13.0 s | 9.0 s |
| Those outsiders, and three standing producers of four | 77 s | 17 s | 15 s |

## What a lying gateway gets

Here every producer is honest, and 30% of the weight abstains. A lying gateway gives its batches to signers and never to a producer, which must
then fetch them from a signer. Each cell is 16 runs of 40 s.

| The bytes cross a signer's link in | No pledge: runs with no block for 10 s | A cause after 3.5 s: hand-offs a minute | A cause after 4.2 s |
|---|---|---|---|
| no time | 0 | 0.6 | 0.2 |
| 0.3 s | 0 | 2.2 | 0.2 |
| 0.6 s | 7 | 5.3 | 0.2 |
| 1 s | 15 | 4.2 | 2.0 |

With complaints, the same gateway causes 6.0 hand-offs a minute where calm has 0.2, but it never stops blocks, and the p99 stays at 3.0 s.

## Why lanes lost

- **Refusing a pledge gives each signer a veto.** While 30% abstain, a block needs every honest signer, so a gateway that feeds one slow signer stops the chain.
  Nor does refusing bound the wait: a producer can propose a complete block and sit on its certificate.
- **As a cause, lanes help, and cost a second data path.** Every signer would store, report and serve every gateway's batches, and gateways that
  equivocate would need evidence of their own. The producer's pool and stream must stay, since a gateway can give a batch to the producer alone.
- **A signer's word is only as good as its margin.** The limit has to rise from 3.5 to 4.2 s, which every throttling producer gains, and a slow link still defeats it.
- **The worst attack on one standing producer had a smaller cure.** Gateways used to send each transfer to the acting producer and to one guessed
  successor. A held election made the guess wrong, for a p99 of 11.3 s. Gateways now send to every standing producer, and that attack gets 6.8 s.

**What was wrong.** We expected that cure to bring one hostile standing producer under 8 s. Searches that bred from saved attacks then found 9.9 s another way.
We did not separate how much of the last column is due to lanes, and how much to its other rules; those are the thing to try first.
If several standing producers may be hostile together, lanes as a cause are the only design here that keeps the wait far below a minute without a veto.
