# An opening row with no money opened no account

launch-8, found by a model that tested e266838b and wrote none of the code.

**How it showed.** With openers, `genesis` counted the customer, and nobody could pay or freeze her.

**Cause.** A record of zeros is not open, and only `last-balances` wrote the word that opens one.

**Fix.** `genesis` refuses the row, and names the word. Marking it unasked was the other way, but `genesis check` and the audit must get the same root from the same file for networks that exist.

**Test.** `TestWithOpenersNoOpeningRowIsLeftUnopenedAndTheSummaryIsTrue`.
