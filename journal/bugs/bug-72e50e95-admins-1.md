# Run as root, two more commands left nodes that could not start

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `init base` and `last-balances tip` wrote files that the node's user could not open.

**Cause.** [The first fix](bug-72e50e95-upkeep-8.md) missed them.

**Fix.** Both refuse another user.

**Test.** `TestRootNeitherOpensAnotherUsersStoppedNodeNorGivesItAKey`.

**Cost.** None.
