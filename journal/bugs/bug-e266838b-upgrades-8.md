# After a refounding, a truthful --never-paid had a cancelled row paid

A model that tested e266838b and wrote none of the code found it, as upgrades-8.

**How it showed.** A row was cancelled and paid under a new ref. After a refounding its owner said that it was never paid, and the next run paid it.

**Cause.** `judgeByStore` took every transfer that was never paid for open.

**Fix.** It is displaced if the store has a rival for its nonce, if the store's checkpoint had passed it, or if it had expired. A row that lost its nonce to another machine with a shared key leaves no such trace, and goes by the person's word.

**Test.** TestARefThatWasCancelledBeforeARefoundingStaysRejected.
