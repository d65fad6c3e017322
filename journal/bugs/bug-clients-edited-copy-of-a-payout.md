# An edited copy of a paid file was paid again

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A model of a clerk adds rows, sorts, edits, copies and renames files at random, and runs them with and without `--ref`. Its runs are refused or killed at any row.
In 27 of 100 sequences a row was paid twice. For example: pay `a.csv`, copy it to `b.csv`, add a row, and run that. Or pay a file, give its rows a `ref` column as the guide advises, and run it again.

**Cause.** Safety rested on guessing a file's payout from notes about its name and contents. Each [earlier fix](bug-clients-refused-run-named-a-payout.md) improved the guess, and any wrong guess still paid every row again.

**Fix.** `payout.RefuseRepeats` holds each unsigned row against the wallet's store, so a wrong guess now costs a question. It looks at payments to the row's receiver that no row of the file accounts for, and stops the run if:

- one is in the same payout; or
- no `--ref` was given, and one is in another payout while the row has no ref of its own; or
- no `--ref` was given, and one has the row's amount and memo, unless both have refs of their own.

**Test.** `TestNoRowIsPaidTwiceWhateverIsDoneToItsFile` is the model, and passed 8,000 sequences. `TestAPayoutAsksForARefOnlyWhereItMightPayAgain` has each rule and what must still go through.
`TestAPayoutThatHasBegunIsNotAdvisedToTakeANewName` checks the advice.
The first advice for a row whose own ref had been taken out was to give a `--ref`, which paid it again. It now says to put the ref back: `TestARowThatHasLostItsRefIsAdvisedToGetItBack`.

**What no check can tell.** A `--ref` or a row's ref that the user changes is an order to pay again, and looks just like next month's. So does a row whose ref is taken out, in a run with `--ref`.
Two payouts that are joined in one file and run with the `--ref` of one pay the other's rows again.

**Cost.** `february.csv` needs a `--ref` if `january.csv` paid any of the same people. So does a file of corrections, or of rejected rows.
