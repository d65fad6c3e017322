# At gateways that had lost their base node, a wallet could not pay a named ref

- **Found by** a model that tested e266838b and wrote none of the code (marks-1).
- **How it showed:** The account had a payment that the wallet's book lacked, and the gateway refused to list its receipts.
- **Cause:** A bundle waited for the statuses of all heights, even when it was of confirmed transfers and showed none.
- **Fix:** Such a bundle waits only for the blocks, as a balance does.
- **Test:** `TestATokenFromAGatewayThatHasLostItsBaseNodeBuysNoOldStatus`.
