# Draining a backlog without more hand-offs

## The problem

[At full size](a-country-at-full-size.md#hand-offs-for-backlog-breed-more-of-them-open), one hand-off was followed by several. The blocks of those runs showed why: a hand-off's first block nearly always held about 49,000 transfers,
which is the window before any report. Producers whose first block did take the backlog kept their turns.

| Cause | Change |
|---|---|
| After a pause, the first block was sealed at 300 ms, before a report could come. Otherwise it could linger for 1 s, which is just when signers find it late. | It lingers for a third of the slack, while the window holds transfers back. |
| The pace faded by the clock, so an outage of 14 s left a window of 4,096. | A time with no block or report counts as 2 s. A pace that costs a turn is halved. |
| After a block that had filled the window, nothing was streamed until it was signed. | That rule is gone. Its unchecked tail counts against the next block. |
| Any complaint after the first block ended the turn. | A successor keeps the job while no wait exceeds what its grace allowed, less an eighth of the time since (`inherit.go`). It seals its next blocks at once, and elections wait. |
| Gateways took equal turns in a block, so a busy one's wait would grow until the others had drained. | An older backlog takes up to half of the turns. |
| A proposal was due 2 s after the last block was *signed*, 0.8 s later than an honest one comes. | A producer's own next proposal is due 2 s after its last. |
| A failed winner could be next in the ring. | It is passed over, which still costs a round trip. |

These were measured only together. The lead and the wait for chunks now also shrink with a slack under 2 s.

## Whole nodes

The networks of `bench/turns`, unaudited, side by side on one machine with no IFMA. Old (2ce11e475) and new ran in turn. Each cell has three runs' p99 in seconds, and their hand-offs.
The new is 9e7f5feb9 or its draft, so it lacks the mends under "What the searches broke".

| Scene | Old | New |
|---|---|---|
| 30,000 a second in five regions, on 8 cores: calm | 3.57*, 2.55, 2.56 | 2.58, 2.53, 2.53 |
| A silent producer, twice | 15.8*, 4.76, 5.00; 18, 4, 7 | 5.70, 4.15, 4.01; 4, 2, 2 |
| Empty blocks, with 30% and a gateway, in one region | 15.7*, 5.18, 5.15; 20, 11, 9 | 4.69, 5.13, 5.23; 7, 7, 9 |
| Blocks that take 3 to 4 s, for 12 s | 20.9*, 11.7, 12.7; 13, 6, 7 | 12.6, 13.0, 12.8; 1, 1, 1 |
| All starved*: no quorum for 12 s | Unfinished twice after 85 s, 38.3; 18 | 39.9, 21.4, 27.9; 16, 7, 11 |
| All starved*: calm at 5,000 a second | 4.94, 6.34, 2.98 | 3.27, 3.00, 2.85 |
| All starved*: a silent producer at 5,000 | 9.86, 6.23, 4.51 | 4.27, 4.12, 4.87 |

\* The host withheld cores: 7% in the old program's first run, and 20 to 40% in the last three rows. There 80,000 a second on 16 cores was too much for both programs.

So a silent producer adds 1.5 s at best at 30,000 a second, against a target of 1 s. Half a second is the margin for a late proposal. The rest is the mandate, and streaming and checking three seconds' transfers at once.

**On full cores the 30 s is not cured.** With empty blocks at 45,000 a second on four busy cores, the p99 was 32.0 and 27.4 s before, and 26.5 and 5.5 s after. A successor that cannot gain on the load is still deposed.
Nor is the ceiling: in one run across regions at 250,000 a second, first blocks held 70,000 to 170,000, and hand-offs went on. A first block is streamed for only 0.67 s.

## Searches

Each bred from all the saved attacks, with at least three seeds and 4,000 plays for the waits. No figure is a bound.

| The attacker has | [Before](ring.md#searches) | Now |
|---|---|---|
| Outsiders | 7.4 | 6.2 |
| One standing producer; and with outsiders | 9.9; 10.3 | 9.25; 9.13 |
| Three of four | 17.03 | 16.3 |
| One producer, after a partition | 13.6; 38.7 when bred from today's attacks | 15.1, and 15.9 against a draft |
| Seconds taken from winners, of 100; of one tenure of 200 | 81; 192 in today's searches | 80; 50 |

Two changes shortened the waits. A winner's grace now runs from the last block, since liars held its election back for 1.3 s more. And a gateway's 8 s of quiet after a start or an outage end once its backlog has gone, which had cost attacks that begin at 9 s another 0.8 s.

## What the searches broke

- **Our wrong guess** was that a bound on the longest wait gives a hostile successor nothing. After a minute's partition, one drained as slowly as it could, and *new* transfers waited 25 s (`drains-slowly.json`). The excuse now ends after 8 s, so a long backlog costs honest producers a hand-off in every 8 s.
- **A block that an outage held up accused its honest producer,** so one signer stopped heeding the only honest gateway, which was starved for the whole run (`accused-by-a-held-block.json`). The old rules had this too.
- **An outage marked every honest producer as failed,** and they were passed over in favour of the hostile one, for 37 s (`failed-in-an-outage.json`). Failures are now forgotten once a whole lap has failed.
- **A liar's hand-off made an honest gateway complain for a moment,** which counted as a second word and kept the winner out for its whole tenure. Only complaints from about the time of the loss now count.

## What is left

- A hostile successor can keep the job for 8 s, with waits near the peak that it could have caused anyway.
- 8 s is still missed with one hostile standing producer: 3.5 s to a complaint, its grace, two hand-offs, and two rounds of votes, since it leaves an empty block pledged.
- The rules for the 8 s after a failure may no longer be needed. We did not measure without them.
