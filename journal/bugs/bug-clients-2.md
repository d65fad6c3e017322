# A payout was paid twice when its file's name had served an earlier payout

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Pay `payroll.csv --ref 2027-01`, and then February's `payroll.csv --ref 2027-02`. Run February's again with no `--ref`, and it was taken for January's, so each new receiver was paid again.

**Cause.** The wallet noted one payout under a file's name and one under its contents, and never changed a note. February's contents were filed under January's name.

**Fix.** `Account.Payout` notes every payout that a name or contents have served. One that has served two decides nothing: the command lists them, and asks for `--ref`.

**Test.** `TestTheWallet/takes_no_payout_for_an_earlier_one`, and `TestAPayoutThatAnEarlierBuildNotedMustBeNamed`.

**Cost.** A note is now a list. An older note may be wrong in just this way, so a file that an earlier build has run always needs `--ref`.
