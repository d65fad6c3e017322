# While a gateway's replacement waited for its notice, old disks did not wait for that gateway

**Found by** a model that tested starting, and wrote none of it.

**How it showed.** Images were taken while the change waited. The gateway then confirmed a payment. The rest came back on the images without it, and confirmed another at that nonce.

**Cause.** Any held offer excused the gateways that it unlists. One that adds a member is held for seven base blocks, while those gateways go on serving.

**Fix.** An offer that needs a notice excuses nobody.

**Test.** `TestAColdStartWaitsForAGatewayWhoseReplacementAwaitsItsNotice`, in internal/node.

**Cost.** Such a cold start needs the gateway, `stop-waiting`, or a plain unlisting.

**What is left.** An unlisting that adds nobody, but waits for its next signers or producers to answer, still excuses its gateway. That was read, and not run.
