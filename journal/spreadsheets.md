# Files that a spreadsheet has saved

**The problem.** Tried as a payroll clerk would, `send --csv` went wrong in three ways.

- A spreadsheet saved the ref `004471` as `4471`. That is a new ref, so the whole payroll was paid again.
- Under the header `to,amount,memo`, the row `ADDRESS,4,120` paid 4 with the memo 120. [The earlier fix](bugs/bug-clients-comma-in-an-amount.md) covered only files with no header.
- Semicolons, tabs, trailing commas and empty rows were refused, often with "check for a typo". `genesis` had a reader of its own, with the same faults. A memo in Windows-1252 reached the chain as it was.

## One reader

`internal/tools/sheet` reads both files. It takes the separator from the end of the first cell, which is an address or a heading and so has none of its own. Counting separators
would be misled by memos. It guesses no encoding: text that is not UTF-8 is refused, with the name of the format to save.

An amount is digits alone. `4.120`, `4,120` and `4.12E+11` are refused, since the first two depend on the country and the last has lost digits. A title or a total is
refused by name and not skipped, since a skipped row could be a payment with a typo. An unknown column is refused, since it may be a misspelt `ref` or a `fee`.

Lines that begin with `#` were notes in a file of balances. In a payout whose first column is `ref`, that would have dropped the row `#1042` in silence, so there they are rows.

Of 61 generated forms of one payout, 22 gave the clean file's result and 39 stopped with their line and cause. None was misread. Of the 39, 16 had a memo that differed from the one already paid.

## Changed refs

| Option | Verdict |
|---|---|
| Compare refs as numbers | `004471` and `4471` may be two invoices, and the second would be reported as paid. |
| Stop at any new ref with an earlier receiver and amount | Stops every month's payroll. |
| Stop if a spreadsheet could have made one ref out of the other, for one receiver, and the paid ref is no longer in the file | **Chosen.** |

It knows numbers (zeros, signs, separators, exponents, the 15 digits that are kept), dates in any order and as counts of days, `TRUE`, and accents that were lost or misread. It looks both ways,
since the saved copy may have been paid first. Two dates in one layout count as different, or `2027-01-02` would stop `2027-02-01`. A ref such as `1.23457E+15` or `#NAME?` stands for many, so it is never signed.
It does not know the result of a ref that is a formula. Other countries' months and thousands came [later](breaking-the-fixes.md).

**Cost.** Checking 100,000 rows against 100,000 earlier ones, all for one receiver, takes 1.4 s (`BenchmarkCheckingAPayoutAgainstAnEarlierOne`).

## A comma in an amount

`4,120` is refused under any header, and so are `1,20,000` and, before a memo, `12,50`. Two digits before a *ref* are let through, since refs that count the rows look like that in most files.
A file that means 4 and the memo 120 says so with quotes, another separator, or `--expect-total`. A total that does not fit reports the doubtful row and not the file's sum, which the user might just copy.

**Tests.** `TestARefThatASpreadsheetMayHaveChangedStopsThePayout`, `TestAnAmountThatMayHaveACommaInItIsRefusedUntilTheUserSettlesIt`, `TestAFileAsPeopleSaveItReadsAsACleanOne`.
