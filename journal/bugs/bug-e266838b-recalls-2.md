# `cancel --all` from a master's policy succeeded, and its approval then took the account

recalls-2 was found by a model that tested the fixes to e266838b and wrote none of the code. A policy had approved a change of keys. The command failed for each of its keys, but not for the policy.

**Cause.** `covers` compared policies only for takes and seizures.

**Fix.** Transfers, orders and approvals all go through `answersFor`, which replaces the tests for each kind. See [the design](../what-cancel-means.md).

**Test.** The rows for policies in `TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect`.
