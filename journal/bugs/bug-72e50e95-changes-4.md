# A signer did not dial a gateway that its config named with no address

- **Found by** a model that tested recent fixes, and wrote none of them.
- **How it showed:** Behind a shut firewall, nobody could pay 75 s after a change of signers.
- **Cause:** The address on the chain was tried only for gateways that the config left out.
- **Fix:** It is tried for those that the config names too.
- **Test:** That of [upkeep-1](bug-72e50e95-upkeep-1.md).
- **Cost:** None.
