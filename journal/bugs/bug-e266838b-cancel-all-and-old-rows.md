# After a refounding, `cancel --all` left what was pending from below rule version 4

Found while mending [tenders-8](bug-e266838b-tenders-8.md).

**How it showed.** It said "0 of 0", and a retry of the old command then paid.

**Cause.** It closed only inherited transfers that have a ref on the chain. An older one has its ref only in the store.

**Fix.** It closes those too, unless the earlier network had used their nonce or had passed their last height. It goes by that network's nonces and heights, and not by the new one's. A row that is still in doubt is left to `reconcile`, and is paid only after a person's `--never-paid`.

**Test.** `TestCancelAllEndsWhatWasPendingAtARefounding`, which now plays version 3 too.
