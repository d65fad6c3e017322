# History put a payment on the wrong side of a period's edge

- **Found by** a model that tested statements and reports, and wrote none of them.
- **How it showed:** With an edge half a millisecond after a block, `History` and `Statement` disagreed.
- **Cause:** Go rounded the edges down, and the API rounds them up.
- **Fix:** Go and TypeScript round them up.
- **Test:** `TestHistoryRoundsTheEdgesOfAPeriodUp`.
- **Cost:** None.
