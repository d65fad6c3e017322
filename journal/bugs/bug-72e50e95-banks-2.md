# A key that took a second stopped the replicas for good

- **Found by** a model that tested the fixes of the connectors, and wrote none of them.
- **How it showed:** With 32 orders waiting, Go and TypeScript paid none in 140 s.
- **Cause:** The window of [connectors-3](bug-72e50e95-connectors-3.md) began at 32, and 33 signatures outlast a term.
- **Fix:** A term's first order goes alone. Each save shows how long the key has taken, and the window is what it signs in 4 s.
  The time runs from the wallet's last look-up of a ref. From the start of the call, a slow gateway would pass for a slow key. Saves do not count as progress, or a replica with no gateway would keep the lease while orders came.
- **Test:** `TestAKeyThatTakesASecondPaysThoughManyOrdersWait`.
- **Cost:** A key that suddenly slows loses one term. One that needs 15 s for a signature still cannot sign a payment and its head within a term.
