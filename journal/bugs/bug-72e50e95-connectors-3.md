# A slow key and a backlog stopped the replicas for good

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With 10 ms for a signature, none of 4,000 orders was ever paid. Each term ended after 30 s.
- **Cause:** The wallet got up to 4,096 orders in one call, and saves nothing until it has signed them all.
- **Fix:** A window admits 32 unsigned orders, and as many more as were signed or refused in the last second or two. Signing one batch at a time would be simpler, but would make each wait for the last one's reads of receivers.
- **Test:** `TestASlowKeyWorksABacklogOff`.
- **Cost:** After a quiet second, a burst of 4,096 orders takes about seven polls of 25 ms to be admitted.
