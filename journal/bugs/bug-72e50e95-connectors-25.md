# After a restore, one account paid another's orders

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** The backup was older than Ana's account. Her replicas went on, Bo's account was opened, and it paid her order of 250.
- **Cause:** Replicas kept the account's id for good, and the restore set back the sequence that gives ids.
- **Fix:** Every statement names the chain and the address. A lost account is added again, so its wallet finds its store behind. See [the design](../replicas-check-the-database.md).
- **Test:** `TestAnAccountThatGetsAnothersIDAfterARestorePaysNoneOfItsOrders`.
- **Cost:** One probe of an index in each statement, and an upgrade of the tables.
