# After a switch to rule version 4, final at one gateway was followed by anchored at another

marks-2. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** After the first mark came a base block without the switch's anchor, which one gateway did not read. It said `anchored` for 21 s of a payment that the other had called `final`.

**Cause.** Gateways show their own readings until the switch's anchor has landed, but stopped comparing those at the first mark.

**Fix.** Both rules apply until a mark covers the base block with that anchor: see `View.MarkSuffices`.

**What is left.** Clients go by the mark when they judge whether a payment may be final, and were not changed for that time.

**Tests.** `TestReadingsAreStillComparedUntilTheMarkCoversTheSwitch` and `TestNoStatusFallsWithTheFirstMarksOfANetworkThatHasSwitched`.
