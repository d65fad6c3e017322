# With no keepers, the settings could no longer be changed

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Once gateways with no history had new disks, `settings propose` failed with `unavailable`, though the signers had every block.

**Cause.** A client needs proof of each old change of settings, and gateways borrowed old heads only from other gateways.

**Fix.** If no keeper lends a head, the gateway asks its other peers with the calls of catching up, which signers already answer and charge for.

**Test.** `TestWithNoKeeperOldHeadsAreProvenFromTheSigners`, `TestAGatewayGetsAnOldHeadAndItsPathFromASigner`.

**Cost.** Two calls to signers for such a head, one head at a time for each gateway.
