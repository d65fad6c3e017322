# Through a pipe, `genesis check` passed a private network that had become open

steps-6. Found by a model that tested the fix and wrote none of it.

**How it showed.** With `--balances <(cat last.csv)` the check said "The balances match", and listed no changed setting.

**Cause.** The settings are read from the file's head before the rows, which a pipe does not allow, so there was nothing to compare. Only `genesis` refused last balances from a pipe.

**Fix.** Both commands refuse them, in one place, before anything is written. Other balances may still come from a pipe.

**Test.** `TestACheckRefusesLastBalancesFromAPipe`.
