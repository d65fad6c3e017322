# After a refounding, the earlier network's last deposits were never credited

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** PostgreSQL was down when the chain stopped. On the new network `Receive` went on in silence, with 177 of 5177 credited.
- **Cause:** `Open` asked only about an address with refs on another network, and not about one with a cursor.
- **Fix:** It asks about both. `quillway_carry_over` names where each cursor stopped, and refuses until a person has credited the rest. No replica can, since the new chain has only their sum. For `notify`, see [apps-9](bug-72e50e95-apps-9.md).
- **Test:** `TestAReceiverGoesOnOnANewNetworkOnlyOnceTheLastDepositsAreAccountedFor`.
- **Cost:** Two statements by hand for each receiving account.
