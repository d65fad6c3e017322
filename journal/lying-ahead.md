# Lies in blocks that are proposed ahead

**The problem.** With [quick blocks](quick-blocks.md#proposing-ahead), a producer proposes a block while its parent is unsigned. The lab's liar forged a block only once its host held it,
which is after the parent is signed. So no lasting test had a false block in that place. And four drills [had failed](checking-the-redesigns.md#drills-across-regions) with quick blocks across regions.

## The liar

It cannot read the host's block that early. So it changes only the head, or voids the stream with a restart and sends transfers of its own (`internal/lab/liar/ahead.go`).
Rebuilding the block from the host's parcels would have needed the relay's decoder, and shown no more.

| The lie, while the parent is unsigned | In 20 seeds |
|---|---|
| An overdraft, a bad signature, a false state root, or the grandparent as parent | Never signed, and the producer was replaced within the hand-off's target |
| The parent's transfers and state root again: the new flaw `replay`, which would be valid on the signed tip | Likewise |
| Twins, to two halves or to a quorum and the rest | No fork, and the producer was convicted |
| Twins, with 39% of the weight casting all three votes for each at once | Likewise. The chain can stop until those signers are reformed, as it may above 30%. |

The tests are in `internal/lab/drill/ahead_test.go`. They found no bug in the nodes. With signers that ignore a forged signature, the first of them fails.

## The four drills

| Drill | Cause | Now |
|---|---|---|
| `bad-block`: a reorg's winner had a valid block signed | If the last winner was passed over, as on a busy machine, a reorg of one base block orphans no tenure. The liar then has nothing to leave out, and stays honest. Staging that gave the same message in two seeds of two. | The drill first mines until a winner has a block. It passed 20 seeds of 20. |
| `pockets`: no take won | The drill read accounts one after another to make its bids. Across regions each read waits for a quorum's word, and together they took 12 s. The holds had ended by then. | It reads all pockets at once. The race passed 20 seeds of 20. |
| `pace-change`: blocks did not quicken | It began at 250 ms and wanted a gap under 175 ms. Three votes take over 210 ms there. | Across regions it says to begin at 1 s or more. |
| `pace-change` and `signer-change`: an alarm at the audit | An empty gateway is at the tip before it has its old blocks, and rightly says so. | Across regions both wait for that, and report the time. They excuse only `history_gap`, and only at the gateways that began empty or slept. In one region they are as they were. |
| `signer-change`: `submit` refused, since new signers were behind | **Not reproduced.** The machine's load was near 1,000, and `submit` waits 30 s. To refuse is right if they are behind. | Unchanged. |

Afterwards each of the four passed on real processes across regions, in one run each.

**Wrong guesses.** We thought that `Steady` returned before a delayed election, since it counts blocks. Four seeds of that scene passed.
We thought that a new signer which trails quick blocks is always replaying, and so never fetches its old blocks. With 220 ms of delay and 100 ms blocks it was ready in 3.1 s, in simulated time.
Across regions three new signers were ready within 5 s, and stayed within three blocks of the tip, where `submit` allows ten.
And `allow_stale` did not make the drill's reads quick enough.
