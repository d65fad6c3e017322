# False times in a merged manifest could make `since` and `until` choose the wrong blocks

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** It was found by reading. It needs a trusted key that lies.

**Cause.** The search for a time stayed within the segment that the manifests' times pointed to, and nothing checked those times against the chain.

**Fix.** An answer at either edge of that segment is checked against the head beyond it, and the search goes on there if need be.

**Test.** `TestFalseTimesInAManifestChooseNoWrongBlock`.

**Cost.** One more head is read for an answer at an edge.
