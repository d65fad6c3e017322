# Starting on old disks

**The problem.** A start believed its own disk about two things: what the base chain holds, and who the members are. Both go back with the disk. Testers showed each on real processes, and each replaced a confirmed block.

**The rule.** A node relies on active signers with over 30% of the weight. Failing that, it needs a fresh reading of the base chain, and a reply from everyone whom the anchored blocks name.

## Naming a newcomer in time

The second half works only if no member can exist that the base chain does not lead to. So under rule version 3 a switch that adds a signer or a listed gateway needs a notice before it, and signers pledge for it only once the notice's anchor is six deep. Take any image of a disk:

- It is from before the notice. The node meets the notice's anchor, and must fetch that block before it votes. Then it is in the next case.
- It holds the notice, and not the change. The node waits for the newcomers, and they show it the change.
- It holds the change. The newcomers are members.

| Option | Why not |
|---|---|
| No block until the switch is anchored | Payments stop for a base block, or for good with a dead base node. |
| A notice that is only anchored | A reorg removes it. |
| Newcomers confirm nothing until then | The founders still confirm blocks that only a newcomer will remember. |
| No notice in a block: signers save the offer, and wait until any later block is final | It needs no rule version. But a liar can serve that block and say nothing of the offer. |
| A notice as a third kind of extra in a head | Every reader of heads must change. And a node that skips to a snapshot sees only the switch blocks, so it would miss the notice. |
| **A notice as an ordinary switch, with one more tag in the settings** | Chosen. No layout changes. A switch already gets its own anchor, survives a skip, and is shown to old disks by whoever has it. |

An approval's file holds a second signature, so operators do what they did before. The change is approved for the epoch after the notice's. If another change takes the notice's epoch, its settings do not name the newcomers, and so that approval is void.

**Costs.** Adding a member takes about seven base blocks and two epochs, and waits while the base node is down. Payments go on, and other changes do not wait. A cold start waits for the base chain, and for a newcomer that was announced and has died.

## The model

`SearchColdStarts`, in internal/lab/model, puts the founders back to an image of any moment, among anchors and reorgs. It finds no loss in 21,688 states. It finds one if a start trusts its own base chain, if there is no notice, or if the notice need not be final.
`SearchLostLocks` does the same for [giving up a lock](bugs/bug-72e50e95-giving-up-a-lock.md). Neither has liars, and in the second no disk goes back before the block is confirmed. The simulator plays all three cases on the real rules, in starts_test.go.

**What is left.** Networks of versions 1 and 2 keep the gap until they switch. If every disk that knew of an unanchored block goes back, [nobody can tell](bugs/bug-72e50e95-record-8.md). A base node that has itself gone back by under six base intervals hides anchors in the same way.
