# A database clock that went back stopped all orders

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** A term that had ended kept the lease for the hour by which the clock had been ahead.
- **Cause:** Any `leased_until` was believed.
- **Fix:** A lease that ends over 3.5 s from now is free. Terms, and not the clock, keep a takeover safe.
- **Test:** `TestALeaseFromAClockThatWasAheadIsTakenOver`.
- **Cost:** A step of the clock can cause one needless takeover.
