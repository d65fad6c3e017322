# The cancellation of a lost unfreeze rejected another machine's freeze

recalls-5 was found by a model that tested the fixes to e266838b and wrote none of the code. One machine cancelled its unfreeze while another's freeze of that account was on its way. The freeze ended as cancelled.

**Cause.** Both had one turn's ref, and a close did not say which it was meant for.

**Fix.** In Go and TypeScript its memo gives that transfer's claim and kind, and a later one takes the next turn. See [the design](../what-cancel-means.md).

**Test.** `TestTheCloseOfATurnRejectsOnlyWhatItWasMeantFor`, and "goes on if another machine cancels an earlier one" in TypeScript.
