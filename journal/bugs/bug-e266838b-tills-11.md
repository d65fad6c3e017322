# An unfreeze that was run again undid a later freeze

tills-11, found by a model that tested e266838b and wrote none of the code.

**How it showed.** An `unfreeze` timed out, was run again and confirmed, and a freeze followed. Then the first run's gateway woke, its transfer was confirmed, and the frozen account paid 5,000.00 USD.

**Cause.** Each run had a random ref, and ref transfers have no order. Under earlier rules the nonce ordered them.

**Fix.** An account's freezes and unfreezes [take numbered turns](../freezes-take-turns.md), in both wallets and in orders for co-signers. Those to which a caller gives a ref still do not, but such an unfreeze [has the exact nonce](../exact-nonces-for-lone-orders.md) if it goes by itself: `TestAnUnfreezeWithTheCallersRefUndoesNoLaterFreeze`.

**Tests.** `TestNoFreezeOrUnfreezeTakesEffectAfterALaterOne`, `TestAFreezeOrUnfreezeGoesOnAfterAnEarlierOneAndYieldsToALaterOne`, and TypeScript's `freezes.test.ts`.
