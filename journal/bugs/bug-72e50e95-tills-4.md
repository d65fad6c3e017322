# An order that only a trial network had paid was told as confirmed

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A trial network, then the real one, then a refounding. A new order that equalled a trial one was `confirmed`, and nothing was paid.
- **Cause:** `quillway_carry_over` read every other account of the address.
- **Fix:** It takes one chain id. The error lists them all, and suggests the latest. To take the latest unasked would be wrong after a rehearsal of the refounding.
- **Test:** `TestOrdersAreCarriedOverFromOneNetworkAlone`.
- **Cost:** A person must check a chain id.
