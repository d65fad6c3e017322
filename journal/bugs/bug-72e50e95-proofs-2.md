# A gateway with no key hid the newest change of signers or settings

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** A proxy dropped the last switch. `settings show`, `signers show` and `signers export` gave the old epoch as in force.
- **Cause:** They checked that the list follows from the genesis, and not that it reaches the present.
- **Fix:** They call `CurrentSwitches`, which proves a recent header and demands as many switches as it counts. `propose` does not, since it must work in an outage, and signers refuse a proposal for an old epoch.
- **Test:** `TestNoGatewayHidesTheNewestChangeFromCurrentSwitches`, and `TestMoney`.
- **Cost:** In an outage these commands need `--allow-stale`.
