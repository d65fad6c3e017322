# A statement's cursor named no network

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** After a refounding `Incoming` took it, and passed over deposits in silence.
- **Cause:** The fix of [the foreign cursor](bug-72e50e95-foreign-cursor.md) covered only the cursors of `Incoming` and of accounts.
- **Fix:** Those of statements, and in Go of all receipts, have the chain id too. A statement also refuses to start from another network's.
- **Test:** `TestACursorOfAnotherNetworkIsRefused`, and cursor.test.ts.
- **Cost:** None.
