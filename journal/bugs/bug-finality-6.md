# Bids bought any number of links

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Seven new bidders in each of 60 base blocks left a node with 420 links to strangers, where 256 are promised.

**The cause.** A ranked bidder is a member. When it left the ranking, `Mesh.Want` kept its link without asking whether there was room.

**The fix.** A former member needs room as a newcomer does.

**The test.** `TestFormerMembersNeedRoomAsStrangersDo`.

**What it cost.** When all 256 places are taken, a producer that leaves the ranking may lose its link.

**A flaw of that fix.** `Want` looked for room while it was still marking the new members, in the order of a map. With every place taken, it could drop a new member's link as a stranger's.
It now marks them first. The test is `TestAFormerMemberTakesThePlaceThatANewMemberLeaves`.
