# One hung gateway made `notify` fall behind quick blocks

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** With blocks of 100 ms the delay grew without end.
- **Cause:** After a slow batch the feed moved to the next gateway. The batch had been slow for waiting on the hung one, and had left it, so the feed went back there.
- **Fix:** The feed moves only if the delay was the present gateway's. To skip gateways that lately hung would have let a liar hold blocks back after one hiccup of the honest gateway.
- **Test:** `TestTheFeedOfBlocksDoesNotKeepGoingBackToAGatewayThatHangs`.
- **Cost:** None. A hung gateway still delays each webhook by about 4 s.
