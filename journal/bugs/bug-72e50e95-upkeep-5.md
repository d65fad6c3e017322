# An empty `--balances` was passed over

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** `genesis check --balances ""` passed a genesis with other balances, and `audit --write-balances ""` wrote nothing.
- **Cause:** The fix of commands-13 covered only the commands that pay.
- **Fix:** One check serves every command, with that of [payers-2](bug-72e50e95-payers-2.md).
- **Test:** `TestNoCommandTakesAnEmptyFlagAsLeftOut`.
- **Cost:** Scripts must leave out a flag that has no value.
