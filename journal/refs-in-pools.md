# How transfers with refs wait

**The problem.** Outboxes and pools were built round the nonce. A sender's transfers made one run, the draft's nonce said what had been taken, and a block said which nonces were spent. [A ref transfer](refs-in-the-ledger.md) has none of that: it needs no particular nonce, its `nonce` field is only a claim, and a block does not say which number it took. Nearly all traffic will be of this kind, so its path must cost about what the old one does, and every rule about blame must still hold.

## The structure

| Option | Why not, or why |
|---|---|
| Give each ref transfer a made-up nonce, and keep the runs | One that lacks funds would hold up all behind it, and blocks confirm them in any order, so each block would renumber the run. |
| A second pending set | Shares, promises, eviction and forwarding need one order over all transfers. They would be written twice. |
| **One set, in which an entry waits by nonce or by ref** | Only two things differ: what makes an entry executable (`refs.go`), and how a producer finds the next one (`lane.go`). |

**Nothing is searched.** A sender chooses how many entries it has, so no event may cost a step for each entry that it leaves alone. Every queued entry is filed under the one thing that can change its verdict: its cost, the height or nonce of its claim, the window's floor, its receiver, its pocket or its rival. One `timetable` does the filing, and replaced the heap of last heights. It keeps only distinct numbers in order, since thousands of transfers share a height.

A first idea was to keep those that lack funds in order of arrival, and look through them after each payment to their sender. A stranger could then strand 200,000 and have them read in every block, for a payment of 1. They are now freed cheapest first, and in order of arrival among equals.

**A producer tries each entry once.** It does not ask whether the entry seems executable in its own pool, which may have put the sender's funds down to another gateway's transfers. Nor does it keep a list of refusals to try again. Whatever makes a draft refuse an entry also stops its clock at every gateway, and a gateway sends an entry again whenever its clock starts. `TestAnHonestProducerNeverLeavesARefWithItsClockRunning` plays that against random senders.

The first version tried an entry again whenever any gateway repeated it. A repeat needs no signature check and a refusal takes no room, so a lying gateway could have kept one call of `Take` going for ever, and the block from being sealed. Now a call ends after 65,536 refusals, and repeats of owed entries have a rate, or they would have gone before all spare ones.

Owed entries are taken in the order in which their gateway sent them, with no turns between senders, since the gateway has made that order fair. A builder that applies whole owed batches would keep the same order.

**The fifth transfer for a ref displaces an older one.** The design said to hold four. Refusing the fifth would have told four of eight machines `overloaded` for an order that was about to be paid. A waiter needs no entry, since it asks the window after each block.

## Blame

**Draining and refilling.** An entry keeps its clock only while the balance before each block, less that block's debits, covers it. With that rule taken out, the drill `drain-and-refill` costs an honest producer its turn. Counting credits in their order would be exact, but would cost a look-up for each receiver, and helps only a sender that has signed more than it has.

The ledger has a block before the pending set has settled it. A balance from that moment already lacks the cost of entries that are still counted, and the first draft of this took it at face value. A payout that spends all it has would have been refused, or lost its clocks, in every block. So the set keeps its own figure, `assured`, and an arrival that is in doubt waits until the block is settled.

**A close may spend the reserve.** If the newest entry's reserve alone were checked, a close would hide that an older payment had lost its cover, and that payment's clock would run for ever. The queue keeps the highest reserve of its entries.

**Deadlines.** A producer must leave out a deadline that comes before the date that it expects. If the block is then dated a millisecond sooner, the transfer outlives it, and waits two intervals: over the limit of 3.5 s. So a clock stops for good within an interval and half the slack of its deadline. A payment with 7 s is still complained of at 3.5 s, unless the censor also moves the date ahead. It may do that by 5 s, which would end such a payment unblamed without this rule too. Only a deadline of over 11.5 s is sure of a complaint.

A seal that comes late could have a block filled twice for one deadline. Dating the block back covers 500 ms, and beyond that the builder expects each seal to be as late as the last.

## A cancel in an outage

Under the old rules a cancel lost three times in three. There were five ways to lose, and the last showed only in the drill.

| The payment was | The cure |
|---|---|
| In the pool, ahead of the close | A close is tried in its payment's turn. |
| In the open block, or in a stream that the next turn carried over | After a stall, such a block is filled again. |
| In a proposal that returning signers then pledged for | The producer resigns, and a signer that wakes waits 250 ms before it pledges for an old proposal. |
| Sent first on a new link, while the close was at the back of a backlog | Closes that came in a stall are sent first. |
| At a gateway on the producer's side of a partition, and the close on the other | The first block waits up to a third of the slack for gateways that were lost. Without that, all ten closes lost in one of the first two runs. |

With all five, 720 closes of 720 won: ten in each of six kinds of outage, with blocks of 2 s and of 250 ms, for six seeds in simulated time.

On real processes 60 of 60 won, in one run of those six outages.

A producer also resigns over a stuck proposal whose deadline has passed. Signers that had restarted refused it and waited out the turn, so blocks resumed after 4.0 s, in four seeds of four.

Signers could instead refuse every old proposal after a stall. That needs no word from the pool, but ends every outage with a hand-off, and voids a block that nobody wanted changed.

None of this applies while blocks flow, or one close in each block would have every block filled twice.

**What is left.** With a short slack the wait for gateways is short too: 167 ms at a slack of 500 ms, while a link may take 500 ms to come back. Holding payments back for a few quick blocks would cover that. A link that an outage of 5 to 7 s has stalled but not closed is not waited for.

## Cost

`BenchmarkStages` takes blocks of 500,000 through an outbox and a pool, with no signatures. These are its steps added up, in µs for a transfer, from runs that alternated with the code before. Four cores of a very busy machine were used, so only differences of over half a microsecond mean much. The producer's figure includes execution, to which a ref adds 0.4 µs.

| | Before, by nonce | Now, by nonce | Now, by ref |
|---|---|---|---|
| Bulk senders: gateway | 2.7, 2.8 | 2.8, 3.1 | 3.9, 3.6 |
| Bulk senders: producer | 3.3, 4.0 | 3.5, 4.0 | 4.5, 4.2 |
| Every sender differs: gateway | 3.6, 3.6 | 4.5, 4.1 | 6.2, 5.1 |
| Every sender differs: producer | 3.5, 4.2 | 5.5, 4.8 | 9.0, 6.4 |

So at the ceiling, whose senders are bulk ones, a ref costs about 1 µs more at its gateway and 0.7 µs at each producer. Where every sender differs it costs more, since each has a record of 464 bytes made for it.

An entry with its part for refs first took 536 bytes. The collector scans objects of over 512 bytes by a slower path, which was a quarter of the profile, so the fields now fit in 512. The window is read once for each transfer at a pool, and not again to choose which signatures to check.

**Deleted:** the heap of last heights, the four places that each compared a nonce and a last height for themselves (now `Reading`), and `sender.find`.
