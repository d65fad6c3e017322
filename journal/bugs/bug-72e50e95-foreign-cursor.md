# `Incoming` took an earlier network's cursor

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** After a refounding it waited in silence until the new chain was as long, and so passed over every deposit before that.
- **Cause:** A cursor named no network.
- **Fix:** Cursors from `Incoming` and from proven accounts have the chain id, in Go and TypeScript. One with none is refused if it has a balance, and a block that is a minute newer than the call is still below it.
- **Test:** `TestACursorOfAnotherNetworkIsRefused`, and cursor.test.ts.
- **Cost:** 78 more bytes in a saved cursor.
- **What is left:** A cursor with no id that the new chain has already passed looks like a mistyped one, from whose place `Incoming` must go on.
