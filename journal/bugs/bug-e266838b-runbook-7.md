# A private network that lost its gateways' keys could never be changed again

runbook-7. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** New gateways stayed at block 0, so `propose` failed for good, and nobody could pay.

**Cause.** `propose` and `submit` reached the chain only through a gateway that follows it, and none may follow before a change lists it.

**Fix.** On a private network, once the gateways have been silent for 2 s, those commands also ask the signers for the switch blocks, and offer them the switch. They find the signers from the genesis, from the switch blocks that this machine knows, and from the proposal. That also ends the wait of a `submit` whose change unlists all of its own gateways.

The check of who is ready still needs a gateway, so the first change, which adds the new gateways as followers, takes `--force`.

**Test.** `TestTheSignersTellAndTakeSwitchesWithNoGateway`.
