# Slow credits and a backlog all but stopped Go's `Receive`

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With 600 deposits waiting and 0.3 s for a credit, none was credited in 140 s.
- **Cause:** 256 credits shared a transaction that may last a minute.
- **Fix:** Both languages commit once a batch has taken a second.
- **Test:** `TestSlowCreditsAreCommittedAsTheyGo`.
- **Cost:** Up to one more commit a second.
