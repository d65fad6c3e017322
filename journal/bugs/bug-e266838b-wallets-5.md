# A payment that was proven rejected still held the funds

- **Found by** a model that tested e266838b and wrote none of the code (wallets-5).
- **How it showed:** After a payment had expired with no call open, the same wallet refused its repeat for ten minutes.
- **Cause:** Only a call that was waiting for an order ever let it go.
- **Fix:** An order that no call waits for holds no funds once its transfer has expired, or has lost its exact nonce. That goes for named refs too.
- **Test:** `TestAPaymentThatNoBlockCanTakeHoldsNoFunds`, and retries.test.ts.
