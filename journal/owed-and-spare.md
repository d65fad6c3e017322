# Owed and spare

**The problem.** A listed gateway complained whenever any executable transfer had waited 3.5 s. Strangers choose how long a queue is, so a flood
looked like a failing producer. Each hand-off then threw away a block's work, and made the backlog worse. With 200 signers, five addresses that
offered 200,000 a second for a minute took ordinary wallets' p99 to 82 s. A wallet could also cause complaints with no flood, by sending twins to
two gateways. And one key could hold a pool's lock for tens of seconds, with a deep queue that expired all at once.

**The choice.** A producer answers for a promised rate that each gateway picks, and for the rest only while its blocks are not full.
[The protocol](../docs/protocol/floods.md#what-a-producer-owes) has the rules. Four things went with it:

- **The watchlist.** A listed gateway's complaint already catches a censor, and sooner: the drill `censor` takes 3.9 s, and took 12.0. The
  watchlist never protected other gateways, since a producer could include what signers asked for and nothing else.
- **Non-members' shares of the pool and the block.** Other gateways are now clients of a listed one, so a producer has one kind of peer.
- **The heir.** Liars who hold an election back could make the guess wrong. Every standing producer is sent everything instead.
- **The slope** that excused an outage's backlog for as long as it shrank. It would also have excused transfers that were picked since.

## Options

These were tried in prototypes, at small size, and never committed.

| Option | What went wrong |
|---|---|
| An owed transfer's clock starts again after a twin | One key, one fee a block and a producer left two thirds of wallets unpaid, with no complaint. |
| Spare transfers are never complained of | 50,000 addresses held wallets for 12 s with transfers that never confirm. An outage's backlog never drained. |
| An outbox that is always bounded | With every producer honest, a stranger had bulk senders refused for nothing. |
| Refuse everything behind a gap while blocks are full | A sender whose nonces were spread over gateways had 285 of 301 batches unpaid. |
| Cheap refusals, and no change to who is blamed | 6,337 a second at four times a capacity of 21,000 |

The drill `overload` plays the attacks on the first three. It fails if the second or the third is put back, and `twins` fails if a replacement inherits a clock.

## Work that no sender can choose

**A run is a pair of running totals.** Each block used to work a sender's executable run out again from its first nonce. Now each entry
remembers what the run had cost before it. Whether the account still affords the run is then one subtraction, and each further step moves one
entry in or out. A step starts from the sender as it is, so the lock can be let go between any two. That also gives the rule for twins for nothing:
an entry that leaves the run loses its clock.

**A forwarder is three cursors.** Each used to have its own queues of entries, which cost work for each transfer and a sweep under the lock. With
up to seven of them, that would have been the dearest part of an outbox. Now each is a place in the lists of owed, executable and queued entries. An entry
that changes class joins the back of another list, and so is sent again with no further rule.

In the hostile orders of `growth_test.go`, a transfer costs a pool and an outbox together 2.0 to 8.6 µs in a queue of 8,192, and 2.5 to 7.3 µs in one of 131,072.

**The producer does not trust the flag.** A lying gateway could call a whole flood owed, overrun the signers, and so have the honest gateways
complain. So a pool counts only twice the promised rate as owed. It also drops the oldest of what was called owed beyond 12 s of the rate, since a gateway
never says that it has stopped counting on a transfer.

## Wrong guesses

- **One limit on all that a client holds.** The first outbox refused a client that held its share, executable or not. But a refused client tries the next
  gateway, where its transfers are behind a gap. Both outboxes filled with 262,144 of those, the transfers that would have freed them were refused, and blocks
  fell from 55,000 transfers to 13,000. Now a transfer that extends a run is judged only by what its client has that can execute.
- **A floor under spare transfers, from the start of a block.** Spare ones must be able to make a block full, or gateways complain of them. Taken at once, they
  left the owed ones to come on top, so a block could be twice the promises. The floor now rises at the promised rate.
- **A timeout of 1 s for an ack.** It had been checked twice a second, which hid it. Checked every 25 ms, it made a gateway probe a producer that
  was merely 1.2 s late, one batch at a time, and then complain of the wait. It is now 1.5 s.
- **That queued entries never fill more than half.** Only their admission is bounded: a twin strands executable ones beyond it. A stranger so kept an outbox
  three quarters full for good, for 24 fees, and an honest batch of 4,000 had 2,976 refused. The limit on deep queues now counts only what can execute.
- **That `overloaded` from a sponsor means that it is full.** It also meant a fifth replacement at one nonce. For one fee, a wallet had every batch of
  an unlisted gateway wait for the next block, for good: the p50 there went from 1.1 to 3.0 s.
- **That the oldest of what was called owed is no longer counted on.** A wallet can free what it stranded, and the producer then dropped it just as the gateway
  began to time it again. A repeat now makes it the newest.

## Not mended: spare transfers behind ones that never confirm

A gateway has 24,576 spare transfers on their way to a producer at once, so 260,000 take eleven round trips. A wallet can make that many executable at a gateway
in an instant, by filling a gap, while a twin makes sure that none confirms. Its own next payment then waited 3.7 s behind them, and the gateway
[complained of an honest producer](cases.md#known-limits). That was on real processes, with five signers and five gateways in five regions.

Timing a spare transfer from when it is sent would stop this. But a hostile producer decides when that is, by acknowledging slowly, so the delay would need a cap, and
it would get all of the cap: 2 s more against every spare transfer. The attack costs other wallets less than that, so the rule stays. This cure was reasoned about, and not built.

## Measured

[The curves](measurements.md#overload) are from `bench/overload`, and `bench/results/overload.jsonl` has every run. Its other scenes, each run once:

| Scene | Offered | In blocks | Hand-offs | Wallets' p99 |
|---|---|---|---|---|
| From rest in one step, with 2 signers and 5 gateways. Nothing was refused. | 132,000 | 124,400 | 0 | 2.7 s |
| 60,000 accounts with a transfer or two each, on a busy machine | 10,560; 64,000 | 10,761; 15,636 | 0 | 2.3; 3.0 s |
| The same, with promises of 3,000 in all | 32,000; 80,000 | 15,629; 15,331 | 0 | 2.9; 3.1 s |
| **The same accounts and the default promises, five networks at once on another machine** | 10,560 to 115,000 | **2,100 to 9,600** | **6 to 11** | **12 to 21 s** |
| **32 signers in five regions, of which the lightest 30% are mute** | 100,000 | **8,825** | **7** | **15.1 s** |
| The same, with promises of 15,000 in all | 100,000 | 19,407 | **5** | **13.7 s** |

The run that collapsed is not explained. Its signers could not carry even 10,560 a second, where the same scene carried 15,600 elsewhere, and the run
just before it on that machine was the worst of the five in the curves. So the likely cause is signers that could not check the promises, which makes overload
what it was before. The mute scenes have no control without liars. They suggest that it is the spare transfers, and not the promises, that take a chain past what
lying relays let it carry.

The drill `overload` on real processes, with 7 signers and blocks that hold 1,618 a second:

| Scene | Wallets' p99 | The sender with spread nonces: p99; paid after the end | Else |
|---|---|---|---|
| From rest to two thirds | 2.1 s | 2.0 s; 0 | nothing refused |
| Four times capacity | 2.1 s | 15.0 s; 10.0 s | 1,617 a second, no hand-off |
| Ten times, at one gateway, from 500 accounts | 2.1 s | 20.0 s; 6.0 s | 1,617 a second, no hand-off |
| In a flood, the producer includes only what it owes | 2.1 s | 17.1 s; 10.1 s | replaced once its blocks were not full |
| One key pins the promise | 2.1 s | 3.5 s; 0 | replaced in 4 s |
| 1,200 addresses void it | 3.8 s | 8.6 s; 0 | replaced in 10 s |
| Parked and twice-spent transfers | 2.1 s | 2.0 s; 0 | nothing refused, no hand-off |

In `twins`, 61 twins won in 30 s, with no hand-off and a p99 of 2.29 s. A key that let 131,000 falling nonces expire together left wallets' p99 at 2.04 s. Four keys that
freed 524,000 transfers at once caused no hand-off when four signers shared two cores, and one when they shared one.

**What remains.** An outbox is not bounded until the first full block, so a flood's first two seconds all get in, and can take many blocks to drain. Wallets do not wait for
that, but a sender with spread nonces does.

**A flood from the Go client** (`quillway load --shipped-clients --singles 0`, over TLS, with four signers) offered four and then ten times what blocks of 512 KiB hold, for 25 s.
In one run of each, every block was full, and there was no hand-off once the flood had begun. Blocks were the limit there, and not the processors.
