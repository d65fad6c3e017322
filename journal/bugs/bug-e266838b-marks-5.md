# One failed call stranded a node on a stale spare Bitcoin node for a minute

marks-5. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The spare answered, but had lost its peers. After one failed call at the sound node, a gateway was behind for 67 s, and refused statuses.

**Cause.** A node that had failed was not asked again for a minute, in case it named blocks that it could not give.

**Fix.** That rest begins at a second, and doubles only while the node gives no new block. The node that gave the highest block has no rest while the one in use is below that. A producer's wallet also waits while a spare is 100 blocks below it, since it would otherwise forget its coins and read the chain again.

**Tests.** `TestAFailedCallStrandsNobodyOnASpareThatHasLostItsPeers` and `TestANodeThatNeverGivesItsBlocksIsTriedEverMoreSeldom`.
