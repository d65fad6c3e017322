# `cancel --all` from a link's spender succeeded, and its payment was then paid

recalls-1 was found by a model that tested the fixes to e266838b and wrote none of the code. `send --from maria` was pending, signed by `phone`. `cancel --all --from phone` said "0 of 0" and exited with 0, as it did for any key with no account.

**Cause.** The last check walked only the stores of the addresses that `--from` gives.

**Fix.** It walks every store, and `answersFor` picks the records. A key with no record and no account is an error. See [the design](../what-cancel-means.md).

**Test.** The rows for links in `TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect`, and `TestCancelAllRefusesAKeyWithNoAccountAndNoRecord`.
