# `cancel --all` missed a pending rekey, freeze or unfreeze

- **Found by** a model that tested the fixes to e266838b and wrote none of the code (clerks-7).
- **How it showed:** It said "0 of 0", and the transfers were then confirmed.
- **Cause:** The store got only transfers with a named ref, and `cancel` passed over any to the account itself.
- **Fix:** The wallet notes every transfer before it leaves, and `--all` closes it. A rekey's approval outlives that, so [the last check](../what-cancel-means.md) names it until the keys change again.
- **Test:** `TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect`.
