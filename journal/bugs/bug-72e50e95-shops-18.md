# By default, `final` went back to `confirmed` after a restart

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A wallet with a store, and no saved token or cache, ordered a final ref again.
- **Cause:** The fix of [clients-9](bug-72e50e95-clients-9.md) read a status again only if the client remembered having shown one.
- **Fix:** It also does so whenever the gateway calls the transfer anchored.
- **Test:** `TestARepeatedTransferStaysFinalThroughARestartThatSavedNothing`, and client.test.ts.
- **Cost:** One more request for such a payment, in a client with a base node.
