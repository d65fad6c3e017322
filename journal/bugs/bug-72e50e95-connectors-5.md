# `supply.raised` said `final` before its block was

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With `--wait final`, a rise in a block with no transfer was told at once.
- **Cause:** A block's status was proven by its first transfer's receipt, and a block with none was let through.
- **Fix:** Gateways give the settlement of any block, which is the part of a receipt that leads to the base chain. `Client.Blocks` checks it for a block that has only a rise. Waiting for a later transfer's receipt would need no new call, but on a quiet chain the rise would never be told.
- **Test:** `TestARiseOfSupplyInAnEmptyBlockWaitsForItsStatus`, and `TestNotifyTellsOfARiseOfSupplyOnlyOnceItIsFinal` on real processes.
- **Cost:** One more call in the API. A notifier whose gateways are all older waits at such a block.
