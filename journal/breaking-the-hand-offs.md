# Trying to break the new hand-offs

Somebody who wrote none of it read what changed from 7d3fcb46 to 52a08415 in [hand-offs](hand-offs-that-breed.md) and [draining](draining-quick-blocks.md), and played faults against it. **No fork, stall, loss or wrong answer was found.** Three delays were, all among quick blocks. One is partly mended, and two are [known issues](../docs/known-issues.md).

"The old rules" below are 52a08415 with the pacemaker of 7d3fcb46.

## The seeds, the model and the promised faults

**55,819 fresh seeds passed, and none failed.** That is short of the 100,000 that we meant to run, since the machine was busy. The first 27,500 ran on 52a08415, and the rest on 2a3dd853. Each family began 670,000,000 above its first seed. The slowest recovery took 30.9 simulated seconds, of 33.4 allowed (seed 1000670003061).

| Family | Seeds |
|---|---|
| Windows of heights, most with quick blocks | 28,319 |
| The first family | 16,500 |
| A pace for each epoch | 6,600 |
| Mishaps | 4,180 |
| 20 to 47 signers | 220 |

On 52a08415:

- **The model** passed all of its searches with `-states 200000000`, and skipped none.
- **F1, F2 and F3:** the drills `reorg`, `equivocation`, `silent-producer` and `late-commit` met their targets with clean audits, at both intervals, for seeds 6701 to 6703. So did a partition of 30 s among quick blocks. Those 27 runs were in simulated time, with four signers and a light load.

## A starved producer gave a censor the job back

A producer that lagged and had been paused for 125 ms in 8 s resigned every turn, unless a whole lap had made no block. A censor makes blocks. So in a ring of two, the honest one refused the job lap after lap.

We played that with whole nodes in simulated time. One producer left every transfer out for 16 s. The other was paused for 280 ms in every 3 or 4 s, and had a slow disk.

| Its syncs take | p99 in s, each run: the old rules | 52a08415 | 2a3dd853 |
|---|---|---|---|
| 100 ms | 2.0 | 1.8 | |
| 150 ms | 1.8 | 3.5 | 2.3 |
| 200 ms | 4.7, 6.2, 2.4, 3.9 | 13.4 | 9.5, 13.5, 13.3, 4.7 |
| 300 ms | 9.5 | 13.6 | 13.5 |

Since 2a3dd853 it resigns only once in 30 s. **That ended the refusals, but gained less than we had guessed,** and the old rules still do better here. After one lap the censor has the allowance for an overload, and its turns last 2 to 3 s. The slow producer probably falls further behind in that time, and so is late when its own comes. We did not trace that. Giving the allowance only to heavy blocks would cure this scene, but a censor can fill its own.

## How long a producer can censor

We gave a gateway's rules a hand-off with a backlog, and then one new payment that stayed out. The rig has a slack of 2 s, so these are half of its times.

| The backlog's wait | The gateway complains after, if blocks are heavy | If they are light |
|---|---|---|
| 10 s | 9 s | 4 s |
| 60 s | 31 s | 4 s |

With no backlog it is 1.3 s, and 3.3 s after a lap. 792f9efc ended a successor's excuse after 8 s, however long the outage, for this very reason. An overload gave it eight slacks. **So after an outage of over about 9 s, a producer can now censor for longer than it could then.** In return, an honest successor keeps the job through a long drain.

Lowering the ceiling as the backlog shrinks would not help, since the censor would drain it just under the ceiling. A limit of 8 s would, at the cost of a hand-off in every 8 s of a drain. It was not built.

## A search in which blocks fill up

In the simulator, one honest block takes any backlog. So its searches cannot show a backlog that outlasts an honest turn. We limited an honest block to four times the load of the time since its parent, counted as 50 to 150 ms. That is one line in `seal`, and it is not committed. We also set the promised rate to 1, so that blocks count as heavy.

Each search had 250 plays of 45 s. The attacker had one standing producer, 30% and a gateway.

| Standing producers | Longest wait |
|---|---|
| Two | **9.8 s, and 29.7 s if it goes on for 150 s.** The old rules give 8.1 and 31.6 s, and blocks with no limit 3.2 s in 45. |
| Three | 2.9 s |
| Four | 4.8 s |

In the first, the gateway ends each honest turn as its grace ends. Signers go on heeding it, since a complaint just after a pause accuses nobody, and the hostile producer makes a pause in every lap. The honest one then leads for half of the time, and has about 15 blocks signed in each 3 s. Such short searches say little for three and four. Real gateways would refuse payments at some point, which the simulator leaves out. Real processes were not played at such a load.

The attack, for `quillway simulate replay`:

    {"arena":"insider","seed":2176279614,"start":9,"seconds":45,"interval":50,"slack":1000,"strategy":{"audiences":{"complaint":2047,"proposal":2047},"hold_back":500000,"postdate":0,"rules":[{"on":"base-block","after":467,"if":"always","say":"body","to":2047,"among":"all","keep":true},{"on":"turn","after":0,"if":"always","say":"base-block","to":501,"among":"all"},{"on":"certificate","after":0,"if":"always","say":"resignation","to":4,"among":"all","amount":4},{"on":"own-mandate","after":1223,"if":"first-block","say":"pledged","to":2047,"among":"all"}]}}

## What held

Whole nodes in simulated time, on 52a08415: quick blocks, five regions, 30 payments a second, and faults of 16 s. Each was played once, and every audit was clean.

| Scene | p99 |
|---|---|
| Two bidders that are not standing win the elections | 0.5 s, and neither declined |
| The only producer is stopped for 450 ms in every 550 | 1.3 s |
| Both producers are stopped for 700 ms in every 1,000, with syncs of 300 ms | 9.7 s, and 10.6 s by the old rules |
| Three are paused and have slow disks, and the acting one goes silent | 1.8 s |
| A producer starves half of the signers of parcels, or miscodes them | 0.8 s, and no winner declined |
| A producer serves its blocks slowly, with 30% and a gateway, and the other is paused | 1.4 s |

On real processes, 2a3dd853 played `bench/quick partition hostile-throttle` once, with 4 signers, 2 producers and a twentieth of the rate. Both audits were clean, and the longest waits were 12.1 and 1.76 s. The second misses its target of 1.5 s.

These were only read:

- **Giving a draft back.** Every way out of a lane or a line puts the entry where `Rewind` looks.
- **Turns by the length of a backlog.** Among n gateways a round has at most about 2n turns, and each has one.
- **A gateway's memory** for proofs is bounded by a million transfers. That holds with 2 s blocks too, where 30,000 a second now keep 480,000 for 240,000. Proofs are made as before.
- **Padding** needs a window of heights, so no node of 792f9efc is sent any, and nor is a network of 2 s blocks. An idle network sends none. With few signers, a round of it is 1 MiB in each 100 ms, which is most of a link of 100 Mbit/s for under a second. A signer can draw it again by opening a new link.

Thin links and a network mixed with 792f9efc were not played.

## Three promises that were weakened

| | It said | It now allows | Why, and what users gain |
|---|---|---|---|
| E420 | "With quick blocks, a client whose transfers are late holds no more at a gateway than blocks take in twice the wait limit, whether or not they are full." | What is left of the last outage's wait, on top | Gateways refused payments while blocks ran empty. Refusals fell from 19,900 to 3,400, in one pair of runs. Queues are longer for a while, and a producer that stalls can bring that about. |
| E342 | "A late payment goes to the next nearest gateway too, but not in a stall, and so does a late read of a balance. A busy client sends at most a tenth of its requests twice for that." | Any second gateway, and over a tenth while its own is silent | The next nearest is in the same region. [A frozen region's p99](a-second-try-leaves-its-region.md#measured) fell from about 10 s to under 2, in five runs of six. |
| E421 | "With quick blocks, a batch whose gateway has gone silent goes to the next nearest too, and one whose gateway is only busy does not. No payment goes to a second gateway while that one's own are late." | Any second gateway, and a late one if the first is silent and the payment has waited longer | A network that has lost a region may be late for good. This part was shown only on paper. |

Users gain by all three: the old words kept a payment waiting, or refused it, when it could have been paid.
