# A segment that was lost with its heads and its index hid the payments on both sides

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Blocks 64 to 127 were lost whole, before their index had been merged. Every history or bundle that spanned them was `unavailable`, even from block 1, and named no hole.

**Cause.** An index cannot be made again without the heads, and the catalog knows only of holes that have a manifest. So every scan failed on the missing index.

**Fix.** When a scan meets damage, a segment that is known to have lost its heads counts as a hole: the page ends before it, and the next one names it.

**Test.** `TestASegmentThatIsLostWithItsIndexTooHidesNoPaymentBesideIt`.

**Cost.** None.
