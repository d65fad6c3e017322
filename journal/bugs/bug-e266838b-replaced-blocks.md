# Incoming passed over deposits in replaced blocks that brought as much

Found by a model that tested the fixes to e266838b and wrote none of the code. A reading of the first fix found its twin: with one gateway dead, a liar could say that blocks were replaced.

**How it showed.** Old disks replaced a block with one that had another customer's deposit of the same amount at the same place. `Incoming` went on in silence.

**Cause.** A cursor had only a place and a balance. The first fix asked gateways for a transfer at that place, and took their word.

**Fix.** A cursor from `Incoming` names its block, and a signed header decides. It is checked at a start, and whenever the chain has not grown for `Patience`, since blocks can be replaced only in such a pause. A cursor with no block still gets the earlier check, but while a gateway is down the others must prove their denial with the block itself.

Replicas keep the hash in a table of its own. A new column would need a lock that a running backup refuses, and would vanish with the load of an older dump.

**Cost.** One header at each start and pause, and one more row written with each batch of credits. A block that was replaced by one with the very same deposit stops `Incoming` too. If no gateway gives the header in time, it goes on unchecked.

**Tests.** `test/wallets/replaced_test.go`, `TestALiarBesideADeadGatewayCannotSayThatBlocksWereReplaced`, `TestAReplicaStopsIfTheBlockOfItsLastCreditHasBeenReplaced`, and TypeScript's `omissions.test.ts`.
