# An approved payout was paid again from another account

- **Found by** a model that tested e266838b and wrote none of the code (payouts-1).
- **How it showed:** A payout was drafted, approved and paid. The same file, run with no `--from`, paid every row again.
- **Cause:** The check across accounts read only their stores, and a draft leaves nothing in a store.
- **Fix:** A draft's rows are noted with their terms in `ADDRESS.planned`. `readOrdered` gives each other account's signed, planned and earlier drafted rows as one list. `NoteDrafted` is gone.
- **Test:** `TestARowThatWasDraftedIsNotPaidFromAnotherAccount`.
