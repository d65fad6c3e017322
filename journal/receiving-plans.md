# Receiving follows a plan

## The problem

A `Skip` left nothing on the chain, so a restore that lost one had the skipped deposits credited. [The last answer](replicas-after-a-restore.md) was to notice restores, from a row's `xmin`, the timeline and `synchronous_standby_names`. That missed a [template copy](bugs/bug-72e50e95-tables-1.md), restored files, [some failovers](bugs/bug-72e50e95-tables-3.md) and a cursor's first hour. It also stopped for a person after [a failover that lost nothing](bugs/bug-72e50e95-tables-2.md), [two upgrades](bugs/bug-72e50e95-tables-4.md), a rewrite of the table, and its own advice under a savepoint.

A credit and its cursor share a transaction, so a restore never parts them. Only the skips need a place that no restore reaches. That is the service's configuration.

## What was built

`Receive` takes a plan: a cursor's name, its start, and the ranges to skip. The cursor's row keeps the newest plan, but only to refuse a replica whose plan lacks a range. Such a replica stays refused, even if a restore then has the row forget the range.

| Question | Rejected | Chosen |
|---|---|---|
| Where does the plan go? | A second call beside `Receive` would leave the default unsafe. A struct would need its checks in two languages. | JSON text, in the place of the name, which SQL parses for both. A program that still passes a name builds, and its error has the plan. |
| When does a skip move the cursor? | At once, as `Skip` did: a mistyped height is then in the table for good. | Never by itself. The row moves only with a credit, so a mistake can be withdrawn. |
| What if the cursor is missing? | Make it at the plan's start: that credits twice if a dump is half loaded. An hour of grace was the old bug. | A person runs `AddCursor` or the error's statement. `AddCursor` fails if the cursor exists, so it cannot stay in start-up code unnoticed. |
| May a new range begin before the cursor? | Allow it: a restore then loses those credits, and the range keeps them from being made again. | Refused. |
| What if a restore puts the cursor before an accepted hole? | Stop again with the `HoleError`. | The plan's gap is applied, but only once a hole is really met. |

## A backup from before the upgrade

The upgrade gives each cursor a plan that starts where the cursor is. An older backup has a cursor before that start, and each deposit between them was either credited or skipped.

- **Jump to the start.** That loses the credits which the backup lacks, in silence.
- **Credit them all.** That credits what was skipped.
- **Chosen:** from version 3 on the tables recorded their skips, and the upgrade copies those into the plan. If the backup's tables recorded skips too, none can be missing, and `Receive` goes on alone. Otherwise it stops, and gives a plan to which a person adds the skips. It is the one stop that is left, since nothing has that fact.

A cursor that was moved by an `UPDATE` by hand left no range in any release. Its owner must add one to the plan.

The first draft let any plan from an upgrade start after its cursor. Then a person who moved `start` forward, in order to skip, would have had those very deposits credited. So such a plan repeats its start as `upgraded_at`, and is refused if the two differ.

## What it costs

One run on four busy cores, with Go and a network on paper: a backlog of 3,000 deposits took 0.44 s with no skip, and 1.4 s with 500 skips that the cursor had not yet seen. Taking the cursor, once for each commit, took 0.4 ms and 3.4 ms. The old code was not timed.

## What was deleted

`Skip` in both languages, and the replicas' memory of skips and of cursors. The columns `not_before`, `skips` and `origin`. `quillway_trust_cursor`, `quillway_share_skips`, `quillway_check_credit`, and the upgrade's comparison of a row's age with its primary key's. Receiving no longer reads `xmin`, the timeline, the log's position or the standby's name. The scripts' shop in `test/openbugs`, which called `Skip` and which no script used, is gone too.

## The promise

E82 ended with "and after `Skip` starts from the proven balance that it was given". It now says that of the plan, and adds that no restore, copy or failover credits a deposit twice, or a skipped one.

## Tests that were replaced

| Gone | Why | In its place |
|---|---|---|
| `TestASkipThatNobodyRemembersIsNotCredited`, `TestARestoredCursorCreditsUpToEachLostSkipAndNoFurther`, `TestAReplicaRemembersItsOwnSkip`, both `TestRestoredFilesCreditNothingSkipped…` | They wanted a stop for a person, or were expected to fail. | `TestAfterAnyRestoreEachDepositIsCreditedOnceAndNoSkippedOne` wants the exact credits with no person, after five kinds of restore. |
| `TestANewCursorCreditsOldDepositsOnlyWhenAPersonAllowsIt`, `TestARestoreFromBeforeSkipCreditsNothingThatWasSkipped`, `TestACursorThatIsLostInItsFirstHourCreditsNothingThatWasSkipped` | No cursor is made unasked now. | `TestAMissingCursorIsMadeAnewOnlyByAPerson`, `TestNothingIsCreditedWithoutAPlan` |
| `TestAReplicaThatStartsBeforeADumpIsLoadedCreditsNothingMeanwhile` | The same. | Those two, and `TestNothingIsCreditedWhileADumpIsHalfLoaded` |
| `TestASkipAfterABackupOfVersion1IsNotCreditedByTheRestore` | It called `Skip`. | `TestABackupOfVersion1WaitsForTheSkipsThatLeftNoTrace` also checks the way on. |

Two tests of a cursor that goes back emptied its table, and now put an older row back. The comparison of upgraded tables with new ones goes by the columns' order and not their numbers, since dropped columns keep theirs. The user's program in `test/upgrade` takes its cursor's name or plan as an argument.
