# The row `ADDRESS,1,000` paid 1

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With no header, that row paid 1 with the memo "000", and was reported as paid.

**Cause.** The third column is the memo, so the row was valid.

**Fix.** With no header, an amount under 1,000 that three digits follow is refused, and the error says what to do.

**Test.** `TestAnErrorNamesItsLine`.

**Cost.** A file whose memos really are three digits needed the header `to,amount,memo`. Under that header the same row still paid 1, until [a later fix](../spreadsheets.md).
