# A refund was paid after `cancel --ref` had succeeded

- **Found by** a model that tested e266838b and wrote none of the code (payouts-4).
- **How it showed:** `cancel --ref broken-cup` exited with 0, and the pending refund of that name was then paid.
- **Cause:** A refund's name is only hashed into its memo, so `cancel` closed a ref that nothing used.
- **Fix:** [`cancel` ends all that a name stands for](../what-cancel-means.md): refunds by that hash, links by their memos, and a pain.001 by its `MsgId`. `refund` looks for the close of its name.
- **Test:** `TestNothingIsPaidAfterACancellationSucceeds`.
