# A hold for a payee with no account was confirmed, and could not be taken

launch-6, found by a model that tested e266838b and wrote none of the code.

**How it showed.** With openers, the pick-up failed at the counter, and the money stayed held.

**Cause.** Wallets asked whether the pocket was open, and not the payee.

**Fix.** Both wallets refuse the hold, unless the same call opens the payee.

**Test.** `TestWithOpenersAnUnopenedAccountCostsOnlyItsOwnRowOrHold`. TypeScript's is in `keys.test.ts`.
