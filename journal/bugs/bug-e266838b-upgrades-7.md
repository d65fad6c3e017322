# Publish could not be run for an account that replicas pay from

A model that tested e266838b and wrote none of the code found it, as upgrades-7.

**How it showed.** It ended with "the store cannot list its refs", so the tables stayed the only record of the old refs.

**Cause.** The PostgreSQL stores had no `ByRef`.

**Fix.** A lent store has it, in both languages. It also lists the orders that were rejected with no transfer, and Publish closes those, or another machine could pay them. A replica's own wallet has no `ByRef`, since each cancel would then read the whole table.

**Test.** TestOnceReplicasHavePublishedAnyMachineKnowsTheirOrders.
