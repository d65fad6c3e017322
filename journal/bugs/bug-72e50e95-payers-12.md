# `notify add` dropped the customer `# 1042`

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Under `customer,address`, it added one account of two, and named no line.
- **Cause:** That of [payers-3](bug-72e50e95-payers-3.md): the fix of commands-12 caused it.
- **Fix:** The same. The reader refuses by default, so no caller can forget to.
- **Test:** `TestANoteThatCouldBeARowIsNeverSkippedInSilence` and `TestARowThatMayBeCommentedOutIsNotTakenForAnAccount`.
- **Cost:** Such a list must have the address first.
