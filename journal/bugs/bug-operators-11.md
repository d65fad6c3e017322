# `submit` listed only gateways that were not running

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A change replaced the only listed gateway with one that was down. `submit` exited with 0, and every payment stayed pending.

**Cause.** The roll call asked the gateways, and ignored their answers.

**Fix.** A change that unlists a gateway or changes the rule version needs one listed gateway that is ready. Other changes do not, since a gateway need not listen for peers.

That check was only in `submit`, and anyone can offer the public approvals without it. So the present signers now [wait](bug-operators-4.md) for one listed gateway too, and likewise for one standing producer.
A signer whose disk is full keeps its reserve meanwhile.

**Test.** `TestAChangeThatRisksTheListedGatewaysNeedsOneThatIsReady`, `TestASwitchWaitsUntilOneOfItsProducersAndOneOfItsGatewaysRun`, `TestAFullSignerSpendsNoReserveOnAChangeWhoseGatewaysAreNotRunning`.

**Cost.** Where no listed gateway has an address, such a change needs `--force`. It takes up to half a second and two round trips longer, and waits while none of them runs.
