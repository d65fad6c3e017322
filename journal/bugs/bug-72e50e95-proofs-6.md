# A receipt with made-up base headers was given as final

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** Once a later block was final, `receipt --wait final` saved a forged receipt that proved only `confirmed`.
- **Cause:** A base node's denial was taken for that node being behind.
- **Fix:** Both clients then ask the other gateways, and take the deepest receipt. `receipt` says what the bytes prove, and with `--wait` it saves none that proves less.
- **Test:** `TestAFinalReceiptWithMadeUpHeadersHasTheOtherGatewaysAsked`, and "asks another gateway for a final receipt" in client.test.ts.
- **Cost:** While the base node is behind, each gateway is asked for a final receipt.
