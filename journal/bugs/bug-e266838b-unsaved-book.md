# A book that could not be written said nothing, and lost a person's word

Found while reading the fixes to e266838b.

**How it showed.** With a full or read-only disk the book went on in memory, and every run read the account's history again. `reconcile --was-paid` succeeded, and its word was gone at the next run, where `--never-paid rest` would have had those rows paid again.

**Cause.** The book takes a failed write for the loss of a cache. `PaidBeforeRefounding` wrote as the cache does, with no sync.

**Fix.** That word is written as `Reconcile`'s is: synced, or else an error. Any other failure is told once to `OnError`, and so on a command's standard error. Payments go on, since an older book is still true.

**Tests.** `TestAPersonsWordThatAPaymentWasMadeFailsIfTheBookCannotKeepIt`, `TestABookThatCannotBeSavedIsToldOf`, and TypeScript's `books.test.ts`.
