# What testers found after e266838b

Each tester was a model that had written none of the code, and had 15 to 40 minutes. Each find was shown on real processes, twice, and held with its trigger left out. L is lost data or money, W a wrong answer, S a security hole, C a crash or stop, and P another broken promise.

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
