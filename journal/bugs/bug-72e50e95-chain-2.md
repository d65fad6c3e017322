# Old disks did not wait for a gateway whose unlisting was waiting

- **Found by** a model that tested the chain, and wrote none of it.
- **How it showed:** A forced change unlisted a gateway, and waited for a new producer that had not started. Images were taken, and operators then replaced the change. The gateway confirmed a payment. The rest came back on the images without it, and confirmed another at that nonce.
- **Cause:** Any held offer that added no member excused the gateways that it unlists from a cold start, however long it had to wait.
- **Fix:** An offer that must hear from its next signers or producers excuses nobody. It shares that with [starts-2](bug-72e50e95-starts-2.md), which says what is left.
- **Test:** `TestAColdStartWaitsForAGatewayWhoseUnlistingAwaitsOtherMembers`, in internal/node.
- **Cost:** Such a cold start needs the gateway, `stop-waiting`, or a plain unlisting.
