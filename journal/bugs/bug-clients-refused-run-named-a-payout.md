# A run that signed nothing could have a paid file paid again

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `pay.csv` was paid. Its owner added a row in a copy, `copy.csv`, and ran that. A file with a new name and new contents is a new payout, and this one was refused for lack of funds, with exit status 1.
The owner then put the copy in the place of `pay.csv`, and ran that. The first row was paid a second time: on a devnet its receiver had 400, and not 200. A refused run with a wrong `--ref` did the same.

**Cause.** A payout is noted under the file's contents before anything is signed, and the contents overruled the file's name.

**Fix.** At first, the contents overruled the name only if a row had been signed under their payout. That left other ways to pay twice, so it was replaced by
[a check against what has been signed](bug-clients-edited-copy-of-a-payout.md). A run that fails that check is not noted.

**Test.** `TestTheWallet/takes_no_refused_run_for_a_payout`, and `TestARunThatWasNotAcceptedDoesNotMakeAPaidFileANewPayout`.

**Cost.** If the first run of next month's `payroll.csv --ref 2027-02` is refused, the second may need that `--ref` too.
