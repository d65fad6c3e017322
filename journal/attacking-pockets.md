# Attacking pockets

**The problem.** [Pockets](pockets.md) had been tested only by their authors. A model that wrote none of them played each attack that the design lists, once, from 325e565fb.
No money was lost and no answer was wrong. A stranger or a lying gateway could get an honest producer blamed, and a producer could end a hold early. All three are mended.

## The design's attacks

The devnet had 4 signers, 3 producers and 2 gateways as real processes, and 500 ms blocks. The tools were the command line, which uses the Go client, the TypeScript client, and bytes edited, signed and posted to the API.
[The guide](../docs/remittance.md) ran as written.

| Attack | Result |
|---|---|
| Park money in a pocket | `freeze` of its home named the pocket. Takes went on until that was frozen too, and then got `frozen`. `seize` emptied it. |
| Use stolen takers' keys | Paying a stranger is `malformed`, and a large fee is `fee_too_high`. An honest take that was made the same way was confirmed. |
| Send one leg | Either leg alone, one leg twice, and both in the wrong order are `malformed`. |
| Spend first, or shorten the deadline | One key twice is `bad_signature`. A hold of 1 s left the deadline at block 7,300. |
| Offer a leg that pays its own home | `order sign` and `checkTrade` refuse. |
| Sign last, and wait | Both refuse 5,000 blocks. A late pair is `expired`, and a second quote is `nonce_used`, in both legs. |
| Vanish | The pocket went home unasked. |
| Take, and give no cash | Not prevented, as designed. The take's receipt passes `verify`. |
| Show an old, full pocket | The client believed the balance, but its second take stayed `pending`. The first take's receipt was refused as another transfer's. |
| Hide a return | `incoming` threw `OmissionError`, for the exact amount. A gateway that withholds one was not played. |
| Censor until the deadline | The take stayed `pending`, the money went home, and the take was then `rejected`. |
| Add a cent | A plain payment to a pocket is `malformed`. A hold in a due pocket was left to `TestADeadlineStopsTheClocks`, which passes. |
| Send false returns | All 600 were `not_due`. The producer's bound was left to `TestAProducerKeepsFewFalseReturns`, which passes. |
| Cross or spoil pairs | Crossed pairs waited, and a take passed them. A spoilt pair was rejected whole. For blame, see below. |
| Make many pockets due at once | Played with ten, and not a million: under 2,000 transfers a second, in full blocks of 404, all went home in blocks 23 and 24. The one whose deadline was read had 23. |

## What the authors had not checked

| Check | Result |
|---|---|
| Gateways that lie to TypeScript | Another pocket's terms, a hidden hold, a balance with no proof and half an exchange fooled nothing. |
| TypeScript's receiver on PostgreSQL 15, and `notify` | After a cancellation, a return and a payment, only the payment was credited. Webhooks called the first two `refund.received`. Go's receiver was not run. |
| Both gateways wiped during a hold | The return was in the first block after the deadline. They kept their buckets, and no log shows that they began from a snapshot. |
| A pool that is full of lone legs | An owed pair and a return pass: `TestAPairAndARefundGetThrough`. |
| Parquet, and the explorer | The devnet's files mark three returns and a cancellation as refunds, and no pick-up. The explorer was left to its own browser test, which passes. |

## A stranger got a producer blamed: mended

A producer keeps eight entries at one nonce from one source, and dropped the one that came first. A stranger follows a leg with seven rivals that expire in the next block, and uses up the promised rate so that the leg stays spare.
The gateway sees that block, counts on the leg, sends it again, and has room for one more rival. A producer that is a block behind still has all eight, and dropped the leg. The gateway then waited 4.08 s, against a limit of 3.5 s.

Now the entry goes that was *sent* longest ago. A gateway that counts on an entry takes only three rivals to it, so that is never the leg. `TestAStrangerCannotPushASpareLegOut` failed 20 times of 20 before, and passes 20 of 20.

## A lying listed gateway could too: mended

The liar sends the transfer first, and calls it owed. It stays on the liar's account if his line is no longer than the honest gateway's. His eight replacements then evict it from a producer that is a block behind, and the honest gateway waits 8 s.
A lone take went the same way, and nothing in the path is special to pockets. The first try failed, since an idle honest gateway has the shorter line and takes the entry over.

| Weighed, and not built | Why not |
|---|---|
| The last to send an entry gets it | The liar sends it again. |
| Spare whatever two gateways have sent | The liar repeats an honest gateway's stale entries, so that its live one goes. |
| Hand an evicted entry to its other sender | The liar saves up stale ones, and hands them over all at once. |

**Now an entry is charged to each gateway that sent it, and leaves when the last lets go** (`internal/pool/charge.go`). A charge has its own place in its gateway's lists and its own time of sending, which answers the last two rows.
Replacements were only one of the liar's ways. He could also overflow what he is owed, flood his spare queue, or send seizures, so every limit now goes through `letGo`.
`FuzzNothingThatLiarsSend…` gives two pools the same honest traffic and one of them two liars. What they keep for the honest gateway must be the same, in the same order.

Three things went wrong on paper, and have a rule each:

- Two liars could pass entries from owed to spare without end, and so overfill the pool. What is passed on now makes room for itself.
- Letting go of a shared entry frees no room. So one arrival could have stripped an honest gateway of all its charges, had the greediest not been worked out again at each step.
- Above the promised rate every payment comes twice, as spare and then as owed. That reuses the entry's own charge, and allocates nothing.

Old and new ran in turn, five times each, on a quiet machine of 32 cores. Each figure is for one transfer: the median, and the range.

| | Before | After |
|---|---|---|
| A spare payment's whole stay (`BenchmarkPool`), ns | 2,702 (2,204 to 3,048) | 2,291 (2,061 to 2,409) |
| Admitting an owed one (`BenchmarkStages`), ns | 1,291 (1,083 to 2,215) | 1,389 (1,255 to 1,426) |
| Taking it, ns | 957 (924 to 2,089) | 1,024 (867 to 1,237) |
| Settling it, ns | 381 (313 to 486) | 400 (335 to 409) |
| Its gateway sends it again as owed (`BenchmarkSentAgain`), ns | 436 (358 to 464) | 439 (391 to 483) |
| Memory, bytes | 784 | 784 |
| A second gateway sends it, ns | 383 (361 to 414) | 1,130 (1,076 to 1,148) |
| Memory then, bytes | 783 | 948 |

A spare payment has one allocation fewer. An owed one's medians are 5 to 8% higher, inside the old range, and as much so in taking, whose work did not change. Only a second gateway's charge has a clear cost.

## Blocks that come early: mended

A producer that hurried ended a hold 5 s early. That proved to be [the least of five ways](head-start.md).
