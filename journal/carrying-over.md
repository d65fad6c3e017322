# Carrying a stream over to the next turn

## The problem

A new producer's first block was small and late. [At the ceiling](a-country-again.md#the-ceiling-150000-and-not-250000) a winner's had 278,000 after one of 480,000, and a successor's 70,000 to 240,000, so each change of turn added to the backlog.

The roofline says why. A block is signed 1.1 s after its seal, and the mandate comes at 1.3 s. All that the last turn had streamed meanwhile was void. One goroutine takes a transfer from the pool in 1.8 µs, so the 0.7 s left hold 390,000 at best, before any are sent or checked.

## The options

| Option | Verdict |
|---|---|
| The winner streams before its mandate | Not built. Nodes would follow two turns, and links carry two streams. It does nothing for a hand-off, which nobody foresees. |
| The old producer seals a short last block | Not built. The time with no useful stream is a round of votes, whatever the size. |
| The successor sends the same transfers again, in the same order | Not built. It spares the checks, but not 60 MB on links that have been idle. |
| **The successor's first chunk names the earlier stream** | Kept. It serves elections and hand-offs alike, and the rules of voting do not know of it. |

The successor carries only what it has itself found signed and can apply: at most half a block, and an interval and a half of its pace. Every node still checks all that it has not checked before.

A hostile predecessor gets three new moves, each with an answer and a planted bug:

- **It shows the stream to some signers only.** Nodes say what they hold as they enter the turn, and the successor supplies the rest. A liar can so force the sending, or force the carry to be given up, which leaves about what there was before.
- **It shows a restart to some only,** so that they hold other transfers under one name. The first version had this hole. A name now includes the stream's last restart or supply.
- **It streams more than signers can check.** The successor gives the carry up. Below that bound, it can still leave 0.8 s of checks to signers that have no time to spare, and fill half of the block with its own transfers.

## What each change gains

| Change | By itself |
|---|---|
| Carrying over | A carried transfer costs the builder 0.5 µs from a bulk sender, against 1.2 to 1.8 to take it. |
| The pool skips what was carried | Where every sender differs, 0.83 µs against 1.9. Without this, carrying gained the builder nothing there. |
| A first block's window goes by the promised rate too | At 30,000 a second, 86,000 against 46,000. A standby's pace is only the load, so it had lingered for 0.7 s and still left a fifth. |
| A standing successor seals once every signer has reported | It seals 90 to 200 ms after its mandate, against 300 at least. |
| Gateways allow up to 0.5 s more for blocks of over 380,000 | Not timed apart. Calm waits at the ceiling were 3.4 to 3.7 s, against a limit of 3.5. |
| The lead for spare transfers includes the round trip | Not timed apart. |
| A successor's 8 s, and an overload's 16, end just after a block | Not timed apart. The hand-off then voids no proposal. |

With those, but for the pool's skip, and with [others](holding-the-ceiling.md), 40 signers in five regions held 250,000 a second through ten elections with whole first blocks. A winner's block still takes 1.3 to 1.6 s against 1.05, since signers execute the carried part again.

## A silent producer

`bench/turns silent` at 30,000 a second, for 40 s, with all 12 nodes and the load on 8 to 12 cores without IFMA. Each cell has the p99 of three unaudited runs in seconds, old and new in turn.

| | Calm | Old (b4284160) | New |
|---|---|---|---|
| Five regions, at 0cff8b7e | 2.58 to 2.61 | 4.65*, 3.57, 3.67 | 3.49, 3.42, **3.96** |
| Five regions, at 18e07cea | not run | 5.02*, 4.86*, 6.63* | 3.58, **4.16**, 3.41 |
| One region, at 0cff8b7e, on 8 cores | not run | 4.03*, 3.59, 3.58 | **3.67, 3.58, 3.67** |
| One region, at 18e07cea, on 11 | 2.45 to 2.67 on 5 cores; [2.2](ring.md#whole-nodes) on 8 | 4.07*, 4.03*, 4.83* | 2.91, 2.96, 3.02 |

\* The host withheld cores, about ten times as much as from the new program. So these show no gain. 18e07cea also has other changes that save processor time.

**So it adds 0.7 to 1.0 s in seven of these nine runs that had 11 cores or more.** The floor is 0.5 s of margin and two trips. On 8 cores the four signers wait for each other's checks, and nothing was gained.
The other two added 1.4 and 1.6 s. We did not trace those. In a traced run with three hand-offs, as they had, the silent producer won an election while it was still silent. A winner is late only 2.5 s after the last block was *signed*, which is 0.4 s later.

### The alternative that meets 1 s

a8548cb2 finds every producer late 250 ms after its block is due, counted from the last proposal. It ran in turn with the kept rules (86dab209), in five regions, **while the host withheld 15 to 30% of the cores.**

| | Calm | A silent producer, two networks in each run | Seconds of 60 that one hostile producer takes from winners; the longest wait then |
|---|---|---|---|
| Kept | unfinished, 2.88, 2.95 | unfinished; 3.83, 4.11; 4.69, 4.85 | 45; 2.3 s |
| Tighter | unfinished, 2.97, 2.74 | 5.23, 5.72; 3.33, 3.57; 3.29, 3.41 | 56; 4.4 s |

So the tighter rules added 0.4 to 0.7 s where the kept ones added 0.9 to 1.9, and caused no hand-off in calm. The last column is one search of 2,000 plays each, in the arena `loser`, where the producer has no help.
We did not trace its attack. By reasoning, a producer can show its last proposal to the signers early and to the winner late, so that an honest winner is found late. That is why the deadline stayed.
The shorter margin alone has no such attack, but leaves 125 ms for jitter when blocks are paying back a head start. It was not tried alone or at the ceiling, and is the next thing to try.

## Signers with no time to spare

Seven signers shared one core, in five regions, and were offered about what they could check, for 40 s. Each row is **one run on a busy machine,** and includes those above it.

| Design | Offered | p99, s | Hand-offs |
|---|---|---|---|
| Carrying over (0cff8b7e) | 36,000 | 37 | 14 |
| Carry everything; narrow the window towards the seal | 36,000 | 31 | 14 |
| Those two undone; signers report their own speed, which bounds the window | 36,000 | 28 | 13 |
| No lingering while that speed is the limit; late blocks accuse, for each gateway, in two ways | 40,000 | 27; 29 | 13; 14 |
| They count for the producer instead; the next block gets half of the checkers | 40,000 | 28 | 9 |
| An overworked signer allows twice the slack; a fast chain is not narrowed (b03353fa) | 40,000 | 16 | 4 |

- **Carrying everything failed.** Each successor added a window to a block that was already too large, so it grew from 54,000 to 251,000 through six turns, with no block for 19 s.
- **The pace was up to twice the truth,** since it is the best half second of reports that come in bursts. A signer's own timing is not.
- **Our wrong guess** was that each gateway could accuse each producer. The first complaint ends a turn, so some gateway has always yet to accuse one.

On a quiet machine, four signers on one core took 26,000 a second with a p99 of 2.7 to 2.9 s and no hand-off, against 17 to 25 s and 7 to 12 before. But those are the starred runs, and the new signers were not overloaded, so that is no test of these rules.

**It is not cured where producers are short too.** With everything on four full cores and a hostile producer, old and new both had a p99 of 32 s, with 18 and 13 hand-offs, and blocks carried 23,000 and 32,000 a second. Another run of the new had 35 s, and left 114,000 unconfirmed when its load ended.
A starved producer looks just like one that throttles. Networks that a machine with a load of 350 left almost no time waited up to a minute.

## Searches

Each bred from all the saved attacks, for 4,000 plays, and all but the first from a search of 1,500 more. No figure is a bound. The simulator's blocks are empty, so for the last column we patched it to give hostile blocks 750,000 transfers, for 3,000 plays.

| The attacker has | [Before](draining-a-backlog.md#searches) | Now | With the largest blocks |
|---|---|---|---|
| Outsiders | 6.2; 6.4 in the same search | 6.7 | |
| One standing producer | 9.25 | 9.07 | **9.69** |
| And outsiders | 9.13; 9.9 in the same search | 9.27 | |
| Three of four | 16.3 | 16.2 | 16.1 |
| One, after a partition | 15.1 | 14.1 | 14.6 |

So the allowance for large blocks is a real price: up to 0.5 s for a hostile producer, where `max_block_bytes` is over 60 MB. The default is 32 MiB. No search reaches the rule for overworked signers.

100,000 seeds passed, and the model found no fork in any of its searches, of up to 126 million states.

## What is left

- No rule was removed. Those for the 8 s after a failure may no longer be needed, and we again did not measure without them.
- One signer that lacks more than a window of the stream makes the successor give it up. With 200 signers at the ceiling that is probably why one block had 23,000.
- No drill plays a producer that hides its stream from some signers at a rate where it is carried. One audited run at 20,000 a second, with bad stripes, two blocks, a forgery, a kill and empty blocks, was clean, and its longest wait was 5.5 s.
