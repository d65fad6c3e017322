# An unreadable name held a cold start up for 36 s

**restores-4. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** With the only bucket's `name` unreadable, a payment took 36 s from the start, where e266838b took 1 s.

**Cause.** The fix of coldstart-4 made a gateway wait for the name until that object counted as lost.

**Fix.** Once its tail is listed, a gateway whose server cannot read the name answers with the name that it last had.

**Tests.** `TestAnObjectThatTheServerCannotReadCostsOnlyItself`.
