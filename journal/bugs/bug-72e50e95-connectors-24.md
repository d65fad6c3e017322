# A gateway with a failed bucket stayed ready

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Notifiers behind the proxy heard "cannot read its archive now" without end, though the other gateway was whole.
- **Cause:** Readiness looked only for holes.
- **Fix:** A gateway whose disk lacks old blocks is not ready once it has failed to read its bucket's name for 10 s.
- **Test:** `TestWhileABucketIsDownTheBlocksThatOnlyItHasAreMissing`.
- **Cost:** If every bucket is down, no gateway with one is ready, though all still take payments. The shipped proxy then uses them all.
