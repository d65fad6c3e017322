# One false offer kept a node from the last blocks of a stalled chain

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The chain had stood still for longer than the shortcut's depth. A signer came back one block behind, and never fetched that block,
because a member with 0.2% of the weight offered a snapshot that did not exist.

**The cause.** The block's anchor was deep, so it was judged by its link. `takeShortcut` went back to heads only if nobody at all offered a snapshot.

**The fix.** When the skipped heads are few, a snapshot needs a third of the weight behind it, as it does wherever replay would also do. Otherwise the
node goes back to heads. Only if nobody gives those does it try any offer, and then the heads again.

**The test.** `TestOneFalseOfferCannotKeepANodeFromTheLastBlocksOfAStalledChain` and `TestASnapshotThatFewOfferIsTakenIfNobodyHasTheHeads`.

**What it cost.** A node that is under two snapshots blocks behind, and whose peers have neither the heads nor a common snapshot, first waits 5 s for
the heads. It used to wait so long [for each anchor](bug-finality-wait-for-each-anchor.md).

**A case that this missed.** A search with random liars found it. An empty node whose only peer offered no snapshot went back to heads. That peer showed the heads, and withheld
their certificates. An honest peer that had itself skipped them could then never help, though it had a snapshot. Now a node that is stalled for want of heads that it went back for
takes the shortcut again, every 20 s. The test is `TestALiarCannotHoldANodeThatWentBackToHeadsWhichNoHonestPeerHas`.
