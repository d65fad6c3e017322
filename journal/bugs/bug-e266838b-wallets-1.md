# TypeScript's `sendAll` paid, and then threw

- **Found by** a model that tested e266838b and wrote none of the code (wallets-1).
- **How it showed:** A batch had one closed ref. If that row was malformed, or the signer failed late, the other rows were paid and the call threw.
- **Cause:** After sending, the call parsed that row's address, and signed a stand-in for it.
- **Fix:** Nothing after the sending can throw. Malformed terms match no transfer, and their stand-in pays 1 to the sender. If the signer fails, a stand-in gets a blank signature.
- **Test:** "come from a call that has paid" in verdicts.test.ts.
