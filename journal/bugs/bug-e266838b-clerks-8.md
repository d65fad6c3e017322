# `cancel --all` missed a seizure or a take that the key had signed

- **Found by** a model that tested the fixes to e266838b and wrote none of the code (clerks-8).
- **How it showed:** It exited with 0, and both orders were then paid.
- **Cause:** An order's note lay under its sender, which is the frozen account or the pocket. `cancel` read only those of `--from`.
- **Fix:** The wallet keeps a copy of every order in one folder, and [the last check](../what-cancel-means.md) names each that the key may sign and that can still be confirmed. That deleted the notes which existed only for `cancel`.
- **Test:** `TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect`.
