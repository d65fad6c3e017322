# On a refounded network, a pending payment with no ref could never be decided

- **Found by** a model that tested e266838b and wrote none of the code (wallets-10).
- **How it showed:** `Cancel` and `Check` said `pending` for ever, of a row of a large call, and of a payment that its call had never signed.
- **Cause:** Both were followed from nonce 0, and the account had opened with a higher one.
- **Fix:** A row is followed from the account's opening. A payment with no ref that was never signed is `rejected`, as `not_sent`.
- **Test:** `TestOnARefoundedNetworkAPaymentWithNoRefCanBeDecided`.
