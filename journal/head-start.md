# How far heights may run ahead

**The problem.** A hold is given in seconds, and its deadline is a height. [An attack on pockets](attacking-pockets.md) found that a producer that hurries ends a hold 5 s early, so the first guess was a margin of 5 s.
Working the bound out showed that there was none. Each row is a hold of a minute, at 2 s blocks, against the signer's rules alone.

| How | Why it worked | The hold lasted |
|---|---|---|
| Hurry | Signers allow 5 s. | About 55 s |
| Keep hurrying | They count a block as 0.999 intervals. | By reasoning, 43 minutes less in 30 days |
| Quick hand-offs | A first block was not counted. | 0 s |
| After an outage, date each block one interval after its parent | The pace followed the old dates, so the whole outage could be made up for. | 0 s |
| Leave honest signers out in turn | A block that was not proposed to a signer began its count afresh. | 0 s |

On a network, each of those blocks would still take its round trips.

| Option | Verdict |
|---|---|
| A margin of 5 s | Tried. It cures only the first row. |
| Clients add a margin | Weighed. Every other wallet would have to know it, and there would still be no bound. |
| A first block waits for its interval | Weighed. A failing producer could then hold its successor up with one empty block, in every hand-off. |
| Make the one count of pace strict | Weighed. First blocks would use the 2.5 s by which a successor hurries through a backlog. |
| **A second count, with a wider limit** | Built, in `internal/tenure/headstart.go`. It holds nothing up until heights are 15 s ahead. |

**The bound.** Each signer adds 0.999 intervals for every height, and does not let that count fall behind its clock. It pledges no new block that would put the count over 15 s ahead.
Two quorums share an honest signer, so one has pledged both the hold's block and the deadline's, and has counted all between. So `n` blocks take at least `0.999 × n` intervals less 15 s.
`ledger.HoldDeadline` solves that for `n`. `ledger.LeastTime` is its inverse, and is what clients show as the time left. A switch of the interval keeps the product of blocks and interval, and so keeps the margin.

**Why 15 s.** Honest producers leave up to 2.5 s standing, and give back anything more at a sixteenth of an interval a block. A hostile one can add 5 s, and three quick hand-offs in a row 6 s.
Beyond 15 s a first block waits, for one interval after its parent at most. No signer's timeout runs before that.

**What it costs.** A refund comes 15 s and 0.1% later. The shortest hold is nine blocks of 2 s, where it was one, so the fuzzers' pockets fell due less often: 18 returns in 20 runs, against 200.
They now seldom renew an open hold, which gives 94, and have twice the seeds.

## What is left

The count is in memory, so a signer that restarts takes the chain to be level with the clock. It matters only if blocks are ahead at that moment, and if restarted and lying signers together have 40% of the weight.
Producers can then gain as much again: 5 s by hurrying, and 15 s with the other ways. `TestASignerThatRestartsGivesNoSecondHeadStart` is expected to fail.

| Weighed, and not built | Why not |
|---|---|
| Start with the head start used up | It comes back at 0.1%, so for hours after an upgrade first blocks would wait and nobody could hurry. |
| Ask the other signers for their counts | Liars could bring about the same. |
| Save the count with each vote | The likely cure. It changes the vote journal's format, rests on the wall clock across the restart, and does nothing for an empty disk. |
