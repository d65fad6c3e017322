# With no fee limit, a rise of the fee stranded a wallet

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A later payment was "waiting for nonce 1", and nothing named the fee.
- **Cause:** The wallet signed behind a payment that it might not sign again.
- **Fix:** It refuses, with `ErrBlocked`, which names that payment. A default limit would spend what nobody had agreed to, and cancelling would drop a payment that is still wanted.
- **Test:** `TestAPaymentBehindOneWhoseFeeIsTooLowIsRefusedUntilThatMayBeRaised`.
- **Cost:** The owner must set a limit, or cancel.
