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
