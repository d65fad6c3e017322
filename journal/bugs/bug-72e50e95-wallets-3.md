# One hung spare gateway stalled payments to new accounts

- **Found by** a model that tested the wallets' fixes, and wrote none of them.
- **How it showed:** In a currency with a freezer, TypeScript paid none of 1,200 rows in 60 s. [The check of frozen receivers](bug-72e50e95-clients-15.md) caused it.
- **Cause:** Every gateway is asked about an account that the first does not know, so each wave of receivers waited 4 s.
- **Fix:** For 30 s after a gateway has hung, the checks of receivers pass it over unless no other answers.
- **Test:** `TestAHungSpareGatewayIsWaitedForOnlyOnceAboutNewReceivers`, and "waits for a hung spare gateway only once" in money.test.ts.
- **Cost:** In those 30 s, the others' word that an account is new stands alone.
