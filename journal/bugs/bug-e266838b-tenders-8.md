# `cancel --all` missed what was pending at a refounding

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-8).
- **How it showed:** It said "0 of 0", and each retry then paid.
- **Cause:** It looked only at transfers signed for this network.
- **Fix:** It closes the unused refs of inherited payments too, and looks in the earlier network's files to choose the currencies.
- **Test:** `TestCancelAllEndsWhatWasPendingAtARefounding`.
