# While a gateway was down, Incoming waited at a hole that hid nothing

- **Found by** a model that tested the clients, and wrote none of them.
- **How it showed:** A new shop's first payment came long after a lost hole. With one of two gateways down, it was not credited.
- **Cause:** The feed passed a hole only once every gateway had named it.
- **Fix:** After 16 s both clients read on past the hole. If the rest adds up to the proven balance, nothing is missing. If not, they go on waiting for the silent gateway, which may have the payment.
- **Test:** `TestAHoleThatHidesNothingIsPassedWhileAGatewayIsDead`, and hole.test.ts.
- **Cost:** The backlog is read once more if the hole does hide a payment. Only the callback for errors tells of that wait.
- **Why the wait stays:** A `HoleError` offers a cursor that gives the missing payment up, and a program may take that by itself. On one gateway's word, a liar could then drop a deposit whenever the honest gateway restarts. Any other error would end programs that today get the deposit once that gateway is back.

`TestAHoleThatHidesAPaymentIsReportedWhileAGatewayIsDead` shows what is left, and is expected to fail.
