# The doctor passed a gateway that refused every read because its base node was behind

**How it showed.** The base role's `data` was restored from an old copy, and a gateway then got a new disk. The gateway answered `catching_up` until the base chain had grown back, but the doctor exited with 0.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** The doctor asked only whether the node had the signers' blocks. A gateway also waits for as much of the base chain as they have.

**Fix.** The checkup now says when a gateway waits for its base node, and the doctor then fails. The admin `/readyz` still speaks only of the node; the API's `/readyz` has always failed in this case.

The guide said that nodes raise `final_dropped` after such a restore. They do so only once the new base chain is the heavier one, which takes as long as the lost blocks took to mine. Nothing is anchored until then. The guide now says so.

**Test.** `TestAGatewayThatWaitsForItsBaseNodeIsNotCalledWorking`.

**Cost.** A script that waits for the doctor also waits for the gateway's base node.
