# What testers found after e266838b

Each tester was a model that had written none of the code, and had 10 to 50 minutes. Each find was shown on real processes, twice, and held with its trigger left out. L is lost data or money, W a wrong answer, S a security hole, C a crash or stop, and P another broken promise.

| Part | Code | Finds | L | W | S | C | P | Caused by a fix |
|---|---|---|---|---|---|---|---|---|
| The core, and the clients' record | e266838b | core | | 1 | 1 | | 2 | |
| Clients and connectors | e266838b | tills | 5 | 1 | | | 5 | |
| Operators' tools | e266838b | runbook | 1 | | 2 | 4 | 3 | |
| Payouts and `cancel` | First fixes | rows | 5 | 1 | | | 3 | 4 |
| Restores and refounding | First fixes | restores | 1 | 1 | | 1 | 1 | 1 |
| Wallets and books | First fixes | verdicts | 2 | 1 | | | 2 | 2 |
| The pool, turns, reads and privacy | First fixes | doors | | | 2 | | 1 | 1 |
| Replicas and `notify` | First fixes | queues | 1 | 2 | | 1 | | 2 |
| Starting and catching up | Second fixes | anchors | | | | 1 | 1 | 2 |
| Refunds, links and `cancel` | Second fixes | tenders | 4 | 2 | | | 1 | 2 |

The clients' record had four runs on e266838b, with 284 faults and 142,787 transfers. Nothing confirmed was lost, nothing forked, and no ref was paid twice.

**`cancel` keeps yielding losses.** Both of its testers found ways for it to exit with 0 before a payment was made, mostly where a numbered row or refund has lost its number to another machine. If the next tester finds another, its design should change.

## After the work on speed

| Part | Finds | Outcome |
|---|---|---|
| Catching up, starts and full disks | None in twelve runs of faults, three of them beside e266838b. Three faults by reading. | Those three are mended |
| Wallets, replicas and bank files | steps-1 to -7: a loss, five wrong answers and a refusal. Fixes caused three, and three were gaps in fixes. | All fixed |
| Turns, stripes, hashes and gateways | relays-1: a speed-up let a censor keep its turn after an outage | Fixed |

The fixes of those eight have had no new tester. The clients' record ran twice with `--quick`. Seed 90417 broke no check. Seed 51877 mixed in e266838b, whose gateways gave six old answers, as in ledgered-2.
On a6a32654, the record's seed 9101 broke no check in 96 faults, and 81,464 fresh seeds of the simulator passed.

## Against the speed-ups and the cures

| Part | Code | Finds | L | W | S | C | P | Caused by a fix |
|---|---|---|---|---|---|---|---|---|
| The core, and the clients' record | 91aa2364 | surges | | | | | | |
| Clients and connectors | 91aa2364 | clerks | 5 | 2 | | 1 | 1 | 2 |
| Operators' tools | 91aa2364 | keepers | | | 3 | | 1 | 1 |
| The new `cancel`, cursors and the queue | 4e152ab1 | recalls | 2 | 1 | | | 3 | 4 |
| Elections, censors and cold starts | a21010dc | forfeits | | | | | 1 | 1 |
| Followers, buckets, statuses and webhooks | 2fe79c41 | wardens | | 3 | 1 | | 1 | 2 |
| The syncs of votes, in 55 power cuts | 3503a6ba | judge | | | | | | |
| `cancel`'s scope, refunds and webhooks | 1edcd83f | scopes | | | | | 3 | 3 |

The third tester of `cancel` found three more losses, so its design changed: one last check now gives its exit status. The fourth found two in that check's scope. The new seeded test of several machines found three more bugs in the wallets. The three of scopes are open. The fixes of forfeits-1 and of wardens-1 to -4 have had no new tester, and nor have those to PostgreSQL below rule version 4.

The clients' record ran eight times on 91aa2364, on busy cores. Nothing confirmed was lost, nothing forked, no ref was paid twice, and no balance was false.

| Seed | Blocks | Faults | Transfers | Checks that broke |
|---|---|---|---|---|
| 77010 | 2 s | 63 | 59,701 | ledgered-3, -4 and -7 |
| 77021 | Quick, mixed with e266838b | 93 | 44,255 | ledgered-8 |
| 77032 | Quick | 73 | 26,195 | ledgered-8, and one by the tester's own signal |
| 77043 | 2 s, mixed | 92 | 30,728 | ledgered-8, and -2 at a gateway of e266838b |
| 77054 | Quick, private | 98 | 42,138 | ledgered-8. A refusal said `wrong_keys` for `keys_changed`, which by reading is meant. |
| 77065 | 2 s, from rule version 3 | 49 | 40,214 | None |
| 77076 | Quick, mixed, in regions | 49 | 19,181 | ledgered-8, and -1 and -2 at gateways of e266838b |
| 77087 | Quick | 112 | 18,668 | ledgered-4, -7 and -8 |

On that commit, networks rolled from e266838b and back under load, at both intervals, open and private. Nothing stopped, and nothing was paid or credited twice.

## The scripts of e266838b's bugs

On bebcc7fa, 150 of the 160 held. These did not:

| Script | Why |
|---|---|
| ledgered-3, -4, -5 | A right answer needs those waits. They are record-4, -6 and -5 of the known issues. |
| ledgered-6 | If every disk goes back, nothing is left to remember a block. It is record-8. |
| ledgered-8 | The interface asks a gateway that is cut off to end a wait early. |
| ledgered-7, marks-3 | Open, and in the known issues. |
| upgrades-5, -6 | They are about old programs. The guide now says what those do. |
| upgrades-3 | The script gives the old advice. A copy with `--no-ref`, which the error now advises, holds. |

The fixes of the finds doors, queues, anchors and tenders, and of most of verdicts, have had no new tester.

## The scripts of earlier releases' bugs

On 1b94f711, 137 of the 158 held, and none showed a relapse. Seventeen of the rest prove nothing on e266838b either, or are the open record-4, -5, -6 and -8. Three of those were ended by hand. Four more could not set their scenes:

| Script | Why |
|---|---|
| rules-5, -7 | Their `cp -a` replaces the votes' new hard links, so the votes count as a copy. They hold with `--no-preserve=links`. |
| leads-4 | It gives `--name` twice, which is now refused. |
| outside-2 | It builds a program with a call that 72e50e95 lacks. |
