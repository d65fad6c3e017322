# Putting back what was made easier in the drills

A model that wrote none of the code compared the tests of 792f9efc and e266838b, and listed what had been made easier. These are the drills and the runner. Runs were on five busy cores.

| What had been made easier | Verdict | Now | Runs |
|---|---|---|---|
| Drills on real processes had moved from a real disk to memory. | **Restored in `make test-all`; in CI for four.** | The lane `disk` plays every drill on a real disk, five at a time. CI does so for `power-loss`, `wipe`, `restore` and `corrupt`. One stall of CI's disk would refuse a change, and a probe's sync took up to 1.7 s here. | 102 drills on a shared disk. None failed for its disk. |
| Every drill on real processes waited for `history_gap` to end. | **Restored, but for a gateway that began from a snapshot.** | Only such a gateway is waited for, and the wait is a figure. Its alarm is true, and no promise says how soon it ends in real time. In simulated time none is waited for. | Every drill, once |
| Scenes mined past a winner that declined. | **Checked anew.** | On a starved machine a winner may rightly decline. In simulated time a decline before any fault is now a violation. A new test, with a window of heights, has eight winners lead within a slack, and allows only one rest, to the producer that lost its tenure. | 14 |
| Stops amid elections had no target for a scene. | **Restored.** | Each stop leaves a gap under 300 ms and a p99 under 1 s. ac954311 had mended the product. | 68, with 13 seeds. The longest gap was 237 ms. |
| Junk in large sockets met one signer, and no whole network. | **The old test was wrong.** | It missed its bug in 38 runs of 40, and the signer's test shows it every time. A whole network meets that junk again, and is audited. Its waits are the open bug. | 6 |
| In a stall under version 4, a new client gets only final blocks. | **Restored for the rules that it fits.** | Version 4 refuses the rest by design, since a status may have risen, and the drill demands that refusal. But no drill ran the old demands any more. `long-outage` and `cut-off` now also run under version 3. | 14 of each |
| The minute at peak was pinned to version 3. | **Restored.** | It runs under both. | 11 |
| The sieges of thin links kept plain transfers. | **Restored.** | All three have refs. One sizes its links at half as much again as the load needs, as the manual says, so with refs it has 7 Mbit/s. It still runs with 6 and plain transfers. With 6 and refs, 1 run of 6 had a hand-off. | 16 or more of each |
| Early bids raced from 10 s before their deadline, and not six blocks. | **Restored.** | Both races are played, and judged alike. Six quick blocks are too few to be sure that each kind of bid wins once, so that proof counts both. | 13 |
| `upgrade` no longer migrated data under load. | **Restored.** | Every node migrates as it upgrades. The signer that goes back does so at its second upgrade. | 2 |
| The watchdog wanted 50 ms of simulated time in two minutes, and not a second. | **The old one was wrong,** since it timed the machine. | It also wants a whole second for each two minutes of the process's own work. On an idle machine that is the old demand. | |
| `make test` lost `internal/archive` and six drills. | **Left.** | It must take under ten minutes on two cores. `make test-all` and CI run them unchanged. | |
| `statuses` read less often, at half the load, with its three faults at once. | **Restored.** | It reads every 20 ms, at 200 payments a second, though tests set their own rate for every drill. The faults come in turn, and then at once. | 7 in simulated time, and 1 on real processes |

All this adds about 600 s of a core to CI, or 20 s of 32.

## What looping the real processes found

These had never been looped. They ran four or five at a time, beside other tests.

| Test | Cause | Change |
|---|---|---|
| `long-outage` | [The product's](bugs/a-straggling-block-sent-wallets-on.md) | None in the drill |
| A new test of slow disks | [The product's](bugs/stop-hung-on-a-slot.md) | None in the test |
| `retired-keys` | It showed a forged balance 41 s after forging it, and every client refuses one that is 30 s old. | The balance is shown at once too. A client that saw the keys retire must refuse it then, when age is no excuse. |
| TypeScript's short balances | By reading: a read was late, went to a second gateway too, and was counted twice. | One gateway |
| TypeScript's half-paid payout | Its client had a patience of 1 s, too little to check a final receipt in a starved process. It rightly said `pending`, in 6 of 45 copies. | 10 s |
| TypeScript's marks | By reading: a base block could anchor a payment before its answer. | The base chain is halted, and the status is still exact. |

**Not seen again:** the failures of `abuse`, `overload`, `lost-segment`, `mishaps`, `hostile-anchors`, `owed` and `test/outside/promises`. Each ran only once or twice, so their causes are still unknown. The runs that failed had load averages of 300 to 950.

**Planted bugs that are caught unsteadily.** The drain's now has a test with no race. One of `payoutrun.go` was missed in 3 runs of 30, and two of `carryover.go` in none of 20. It takes 20 misses to fail a check, so both were left.

## A second reading

A model that wrote none of the replaced tests has judged them. It found four weaker, and the rest as strict. Three are here, and the fourth is [in the outside check](strict-tests.md#a-second-reading).

| What was weaker | Now |
|---|---|
| Every scene of TypeScript's switch had 10 s of patience. | Only a client that repeats, checks or cancels a payment that may be final has it. The rest have the tests' usual 1 s. |
| In `retired-keys` the anchored balance had no control, so its age alone could get it refused. | A new client reads after the informed one, and must believe the balance if it is under 25 s old by then. The drill prints that age. |
| Any past fault but one of the base chain, even a signer's, excuses a winner that declines. | **Left, and still weaker than it should be.** Only a recent fault that can touch a producer should count. Every simulated scene that waits for a winner goes by that rule, and there was no time to show a narrower one steady in all of them. |
