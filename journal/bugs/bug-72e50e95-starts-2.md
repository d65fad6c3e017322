# While a gateway's replacement waited for its notice, old disks did not wait for that gateway

**Found by** a model that tested starting, and wrote none of it.

**How it showed.** Images were taken while the change waited. The gateway then confirmed a payment. The rest came back on the images without it, and confirmed another at that nonce.

**Cause.** Any held offer excused the gateways that it unlists. One that adds a member is held for seven base blocks, while those gateways go on serving.

**Fix.** An offer that needs a notice excuses nobody. Nor does one that must hear from its next signers or producers, which may take as long.

**Test.** `TestAColdStartWaitsForAGatewayWhoseReplacementAwaitsItsNotice` and `TestAColdStartWaitsForAGatewayWhoseUnlistingAwaitsOtherMembers`, in internal/node.

**Cost.** Such a cold start needs the gateway, `stop-waiting`, or a plain unlisting.

**What is left.** A plain unlisting still excuses its gateway from the moment that signers hold it, or a dead gateway would hold up the block that unlists it. It goes into a block within seconds, unless no gateway that stays is ready.
