# A freeze cancelled the pending payments of a shared key

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** Two machines shared the freezer's key. One had a payment pending, and its `freeze` cancelled that.
- **Cause:** The fix of [apps-13](bug-72e50e95-apps-13.md) cancels what a store holds back if it is behind, as a shared key's always is.
- **Fix:** With `--shared-key` or `QUILLWAY_SHARED_KEY=1` those payments go along, as they do with `send`. The first fix lacked the flag.
  With neither they are still cancelled, since a shared key looks like a restored store, whose refs may have been paid.
- **Test:** `TestAFreezeCancelsNoPaymentOfASharedKey`.
