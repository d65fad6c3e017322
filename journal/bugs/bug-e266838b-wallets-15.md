# After one accept, a book without its store paid that store's refs again

A model that tested e266838b and wrote none of the code found it, as wallets-15.

**How it showed.** A new machine was given only the book of a reconciled wallet, and paid an old ref with no stop.

**Cause.** `Reconcile` raised `Settled`, which vouched for every lower nonce, also those that only the store explained.

**Fix.** The book notes just the accepted nonces, and `Settled` decides nothing any more. `once.Unanswered` is gone.

**Test.** TestNoPastHasADecidedRefPaidAgain, and in TypeScript "an accept vouches for nothing that only the store knows".
