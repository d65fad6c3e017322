# Attacking pockets

**The problem.** [Pockets](pockets.md) had been tested only by their authors. A model that wrote none of them played each attack that the design lists, once, from 325e565fb.
No money was lost and no answer was wrong. A stranger could get an honest producer blamed, which is mended. Two bugs stay open.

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

## A lying listed gateway still can: open

The liar sends the transfer first, and calls it owed. It stays on the liar's account if his line is no longer than the honest gateway's. His eight replacements then evict it from a producer that is a block behind, and the honest gateway waits 8 s.
A lone take went the same way, and nothing in the path is special to pockets. The first try failed, since an idle honest gateway has the shorter line and takes the entry over.

| Weighed, and not built | Why not |
|---|---|
| The last to send an entry gets it | The liar sends it again. |
| Spare whatever two gateways have sent | The liar repeats an honest gateway's stale entries, so that its live one goes. |
| Hand an evicted entry to its other sender | The liar saves up stale ones, and hands them over all at once. |

The likely cure is to charge an entry to each gateway that sent it, and drop it when the last lets go.

## Blocks that come early: open

Signers let a producer run 5 s ahead of the pace, in all. So one that hurries ends a hold up to 5 s early, as `TestAProducerThatHurries` shows.
By reading, a hand-off's first block is not paced either, so each quick hand-off may take up to one more interval. One try with ten spells of bad blocks, at 2 s, did not show that: a hold of 30 s was returned after 34.5 s.
A margin in `DeadlineAfter` would cure the first. A trial of 5 s for each hold passed that test, but nine others count a hold's blocks exactly, and it does nothing about hand-offs. It was not kept.
