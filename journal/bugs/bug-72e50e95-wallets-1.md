# With rounds, overlapping calls with short deadlines fell behind

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** With blocks of 2 s and deadlines of 3 or 4 s, 2 to 29 of 80 orders were paid.
- **Cause:** A round outlasted its calls, and the next head waited behind payments that nobody sent. The fix of [clients-2](bug-72e50e95-clients-2.md) mended that, but blocks of 5 s still paid only 27 to 52. Each timeout had the next head signed early, so rounds came faster than blocks.
- **Fix:** The last round stays open until the one before it may leave. Now 69 to 80 are paid. A worker of the wallet's own was not tried: a wallet has no `Close`, so the worker would outlive its store.
- **Test:** `TestOverlappingOrdersShareRoundsAndKeepUpWhateverTheirDeadlines`, and accounts.test.ts.
- **Cost:** Such calls still end `pending`, since [a round](../rounds.md#cost) takes two or three blocks. The orders of the last two blocks go only with the next payment, or when they are ordered again.
