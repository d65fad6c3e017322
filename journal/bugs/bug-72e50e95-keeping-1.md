# An earlier holder's dead url stopped the next holder's webhooks

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** A replay sent Ana's old deposit to her shop, which had closed. Bo had the address by then, and heard of no more deposits.
- **Cause:** The fix of [connectors-2](bug-72e50e95-connectors-2.md) gave one account's line several endpoints.
- **Fix:** Each ref of an account has a line of its own. The first keeps the key that older folders have.
- **Test:** `TestAnEarlierHoldersEndpointHoldsUpNoLaterOneAndLosesNothing`.
- **Cost:** Webhooks are in order only at each url of an account ([later-4](bug-72e50e95-later-4.md)).
