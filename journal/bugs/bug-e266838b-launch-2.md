# A freeze that was signed as an order named no pocket

launch-2, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `order submit` exited with 0, and a taker then emptied the suspect's pocket.

**Cause.** Only the command that signs on the spot listed the pockets.

**Fix.** `order submit` lists them too.

**Test.** `TestWithOpenersAnUnopenedAccountCostsOnlyItsOwnRowOrHold`.
