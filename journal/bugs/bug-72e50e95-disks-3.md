# A bucket's outage made a round of the census count for longer

- **Found by** a model that tested the fixes of the operators' tools, and wrote none of them.
- **How it showed:** Minutes after an outage, `submit` let a keeper go though the other had just lost an object.
- **Cause:** The fix of [runbooks-4](bug-72e50e95-runbooks-4.md) took the outage for part of the round, which then counted for eight times as long.
- **Fix:** Only steps that succeed count, and a round ages from its beginning.
- **Test:** `TestAnOutageDoesNotMakeARoundOfTheCensusCountForLonger`.
- **Cost:** None.
