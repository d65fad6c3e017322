# `Incoming` took an earlier network's cursor

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** After a refounding it waited in silence until the new chain was as long, and so passed over every deposit before that.
- **Cause:** A cursor named no network.
- **Fix:** Cursors from `Incoming` and from proven accounts have the chain id, in Go and TypeScript. One with none is refused if it has a balance, and a block that is a minute newer than the call is still below it.
- **Test:** `TestACursorOfAnotherNetworkIsRefused`, and cursor.test.ts.
- **Cost:** 78 more bytes in a saved cursor.
- **What that left:** A cursor with no id that the new chain had already passed looked like a mistyped one, from whose place `Incoming` went on.
- **The second fix:** `Incoming` refuses every cursor with no id, but for the beginning. The rule about dates is deleted, with its minute of slack. A statement's `HoleError` now gives a cursor with an id too.
- **Rejected:** taking one whose balance adds up. A shop that sweeps its till, or a devnet that is started again with the same script, has the same balance and nonce on two networks.
- **Tests:** `TestOnlyTheBeginningNeedsNoChainID` and its twin in accounts.test.ts replace the tests of the rule about dates. They refuse all that those refused, and at once. Tests that make cursors by hand now give them an id.
