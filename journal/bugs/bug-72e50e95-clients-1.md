# A restored file store paid a confirmed ref again

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** The rent took an expired nonce below an open one. After a restore it was paid a second time.
- **Cause:** With no checkpoint, the check stopped at the newest nonce that the store had, and trusted all below it.
- **Fix:** Every nonce is checked once, and that work is kept. A store with no checkpoint gets a mark every 100 nonces. New payments go above all open ones.
- **Test:** `TestAStoreThatHasTheLastTransferIsNotTrustedWithTheEarlierOnes`.
- **Cost:** A store that has lost its checkpoint looks up all its transfers, so it needs a gateway with history. With a store that keeps none, each new wallet looks up as many as 99.
