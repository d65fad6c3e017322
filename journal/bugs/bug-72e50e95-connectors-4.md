# TypeScript's `receive` hung for good if one reply was lost

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** The connection died with no reset during a credit. No later deposit was credited.
- **Cause:** Only the package's own statements had a time limit.
- **Fix:** The limit is on the borrowed connection, so it covers the caller's statements and `open` too.
- **Test:** `TestACreditThatGetsNoReplyFailsAndIsMadeAgain`.
- **Cost:** A credit may take a minute at most, as in Go.
