# The last balances lacked a confirmed payment if a gateway was away

**Found by** a model that followed up other testers' leads, and wrote none of the code.

**How it showed.** Alice was paid 800. The one gateway that had her second payment did not answer. The file gave her 100, and the audit exited with 0.

**Cause.** The audit took the highest block that it could read for the last.

**Fix.** It writes nothing if a named gateway is silent, if [a listed one is not named](bug-72e50e95-keeping-5.md), if one is halted or knows of a later block, or if a later block has an anchor. No flag overrules that. `quillway last-balances` is the way on, and has [checks of its own](../last-balances.md#is-this-disk-the-newest).

**Test.** `TestNoLastBalancesAreWrittenIfALaterBlockMayHaveBeenConfirmed`, and the tests of package `salvage`.

**Cost.** With a dead listed gateway, the audit no longer writes the file.
