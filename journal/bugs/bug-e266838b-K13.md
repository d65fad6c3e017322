# bucket verify passed a copy that lacked its newest objects

**K13. Found by** a model that read the journal of e266838b and wrote none of the code.

**How it showed.** A copy that broke off within `tail/` looked like a sound bucket that ends earlier.

**Cause.** Nothing in a bucket said how far it goes.

**Fix.** The keeper notes that in `end`, every 10 s and as it stops. The name sorts before the blocks, so tools copy it first. `verify` and `last-balances` demand every block up to that note, and up to the newest snapshot. After a crash the note may be 10 s old.

**Tests.** `TestVerifyNamesWhateverACopyLeftOutOrChanged`.
