# A client with short deadlines never left a hung gateway

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** With the first of two gateways paused, 13 calls of 3 s each all ended `pending`.
- **Cause:** A request that the caller's deadline ended counted nothing against its gateway.
- **Fix:** The next call begins at the next gateway. A sender whose calls overlap moves once its gateway has served nothing for 8 s, unless the chain is known to have stopped.
- **Test:** `TestCallsWithShortDeadlinesGetPastAGatewayThatHangs`, and deadline.test.ts.
- **Cost:** A deadline that is shorter than a block can take a client away from its nearest gateway.
