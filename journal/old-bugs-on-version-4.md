# Do the old bugs stay fixed under version 4?

Each bug that was found in 72e50e95 or 792f9efc came with a script that shows it on real processes. [Their pages](bugs/README.md) keep the scripts' names. The scripts themselves are not in this repository, and had never all been played since version 4 became the default.

We played all 158 once on ca594a4f, three at a time on two shared cores. 133 held. Eleven of the rest had not held on 792f9efc either: four are [open](../docs/known-issues.md) (record-4, -5, -6 and -8), and seven can no longer set their scenes or ask the wrong command (rules-2, record-7, clients-12, connectors-7, reports-1, operators-2 and -3). That leaves fourteen.

## Regressions

| Script | What came back | Now |
|---|---|---|
| operators-13 | With `copies` set, as on every new network, a dead keeper was never named. The doctor said "it waits for []" while the signers' disks filled. | Fixed in 7e86a2a2 |
| storage-12 | While a folder bucket hangs, a gateway's heap grew from 27 to 59 MB in two minutes. Each try at the tail or a snapshot has a new name, and so keeps its bytes. The script allows two segments' worth. | Left. It stops at 256 MiB, which `TestWhatHungRequestsKeepIsBounded` checks. That is less strict than the script. |

## Programs that followed 792f9efc's manual

The changelog tells of both breaks, but a program that is not changed does stop working.

| Scripts | What stops | Once the script is changed |
|---|---|---|
| connectors-4, -9, -11, -15, -18, outside-3 | `Receive(ctx, "deposits", ...)` credits nothing, since it now takes [a plan](receiving-plans.md) in place of a name. | All six hold, with a plan from `AddCursor`. |
| rules-8 | `stop_waiting_after` has no effect, so a cold start that it used to end now waits. | It holds, with `signer stop-waiting`, and with buckets that go back with their disks. |

## Scenes that version 4 took away

Each of these holds on a network that is founded with `--rule-version 3`.

| Script | Under version 4 | The test that is as strict there |
|---|---|---|
| commands-3 | A restored wallet goes on, and names no `reconcile`. | `TestAMachineWithNothingFindsWhatTheWindowHasForgotten` |
| clients-7 | The store has no checkpoint file, and the script hangs on that. | `TestTheReadingOfABookGoesOnFromWhereItsDeadlineEndedIt`, and its twin in `refs.test.ts`. It found [a relapse](bugs/book-read-from-its-start.md). |
| connectors-20 | Replicas save no transfers. | `TestNoRestorePaysARejectedOrderOrPaysTwiceOrStopsForAPerson` |
| connectors-25 | Nobody pays another's order, but the script also wants `Pay` to stop, which it no longer need. | `TestAnAccountThatARestoreHasLostPaysItsOwnOrdersAndNoOtherDoes`, in both languages. In place of a stop, it requires that the lost account pays its own order, and its earlier ref only once. |
| later-1 | The first run pays every row before the power fails. Its twin, outside-5, holds. | `TestAPayoutThatIsRunAgainPaysAllItsOpenRowsInOneBlock`, and its twin in `refs.test.ts` |

## Again, after the last change of rules

A model that wrote none of the code played 154 scripts once on 0fa3a8a0, 14 at a time on 11 cores, at load averages of 440 to 670. Those are the 141 that held on 792f9efc, later-1, outside-1 to -5, and the seven of a new user. The eleven that had not held on 792f9efc were left out. **None showed a loss or a wrong answer.** 139 held at once, the six that call `Receive` with a plan as above.

| The other 15 | Why | Then |
|---|---|---|
| rules-1, and -3 to -9 | They add `admin` to a gateway's config, which `devnet layout` now writes itself. | All hold without that line, and rules-8 with `signer stop-waiting`. |
| first-remittance | It swaps the guide's customer for a new one, and the guide now has a new one. | The guide's commands pass as they stand. |
| later-1 | On the busy machine, Go had paid every row before TypeScript began. | It held in one more run, so version 4 has not taken its scene away. Under version 3 it missed its scene in both of two runs. |
| commands-3, clients-7, connectors-20, connectors-25 | Version 4 took their scenes away. | Each holds under version 3, and the tests that the table above names pass. |
| storage-12 | **It is still a relapse.** The heap grew from 28 to 79 MB in two minutes, and in a longer run from 27 to 143 MB in seven. Neither run reached the bound of 256 MiB. | Left. One pause for all of a bucket's writes would end it, but one hung object would then hold the others up, as in storage-9. |

[The fixes of the known bugs](trying-the-known-bugs-fixes.md) were tried meanwhile.
