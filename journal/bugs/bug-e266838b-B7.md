# A repeated payment that had been final was called confirmed

- **Id:** B7, [a known issue](bug-72e50e95-clients-9.md) of e266838b below rule version 4. Found by a model that tested the wallets, and wrote none of the code.
- **How it showed:** A client restarted with no cache, sent a final transfer again, and got no receipt within 4 s.
- **Cause:** Only a head's mark could keep such a payment `pending`, and older heads have none. The client took that for a final height of 0, and even passed over its own token.
- **Fix:** With no mark, a payment whose status cannot be read stays `pending` if a token covers it, or if its block is dated over one base interval before the call began. Go and TypeScript do the same. A network that began under version 4 never goes by dates.
- **Not chosen:** `pending` for all that the store had. `Submit` has no store, and a replica that takes over would decide nothing while the base chain is down.
- **Tests:** `TestBelowVersionFourARepeatedPaymentThatWasFinalIsNeverCalledConfirmed`, which now lets the six base intervals pass that finality takes, and "calls no old payment merely confirmed" in legacy.test.ts.
- **Cost:** With a base node configured, an old payment that is sent again is `pending` while no status can be read. So is a new one of `Submit`, if the wallet's clock is over a base interval fast.
- **Open:** A clock that is five base intervals slow makes a final block look young. So do six base blocks within one interval, which on Bitcoin is under one in 1,000. `TestBelowVersionFourASlowClockLowersNoStatus` is expected to fail.
