# After a move by logical replication, a payer could overlook new orders

- **Found by** a model that tested the clients and connectors, and wrote none of them, by reading.
- **How it showed:** With the sequence set back, a term that had read an old order paid no new one.
- **Cause:** Logical replication copies no sequence, and a term read only above its last position.
- **Fix:** A payer with no open order reads from the start, once a second.
- **Test:** `TestOrdersArePaidThoughTheirPositionsBeginAgain`. It sets the sequence back, and runs no replication.
- **Cost:** New orders wait until the old ones are decided.
