# After a refounding, a past period had a false statement that was called complete

payouts-13, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It had no movements, and the new genesis's balance as its opening.

**Cause.** Statements took the opening balance to have held for all earlier time.

**Fix.** Both clients refuse a period that begins before the founding of a refounded network. One with no start begins at the founding.

**Test.** `TestNoStatementOfARefoundedNetworkCoversTheTimeBeforeIt`. TypeScript's twin of the check has no test of its own.
