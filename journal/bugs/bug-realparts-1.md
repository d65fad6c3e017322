# A hole that opened under a running gateway hid the transfers around it

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A bucket failed over to an old replica while its gateway ran. No transfer under the same merged index could be found again, and no reply named the hole.

**Cause.** A lost part of a merged index can be made again only from whole segments, and nothing went back to the smaller indexes.

**Fix.** When a hole keeps a part from being made, the gateway puts the segments in the merged index's place, and deletes that. It adopts no merged index across a hole that it knows of.

**Test.** `TestAHoleThatOpensUnderARunningGatewayCostsOnlyItsOwnTransfers`.

**Cost.** It reads the manifest of every segment of that index, and merges those on either side of the hole again. Look-ups are `unavailable` until few enough indexes are left.
