# One refused order or deposit held all others up

- **How it showed:** A key service refused one order over its limit, and every later order stayed pending. Reading found two siblings: an order that a constraint of the service's refuses failed its whole batch for ever, and so did a deposit whose credit fails. Anyone can send a memo with a zero byte, which a column of text refuses.
- **Cause:** Each failure was taken for one of the whole account, and the next try began with the same item.
- **Orders that cannot be signed:** The payer halves the batch, and sets the order at fault aside. It stays pending, since a signer's error does not say "never". One such order is tried each second, and once one passes, all are. If every open order is set aside for 3 s, the payer hands over, since its own signer may be at fault. To end the term at each failure, as before, would let a hundred refused orders stop payments all the time.
- **Orders that cannot be placed:** The batch is halved if the database takes an empty one.
- **Deposits:** The credits before the failure are committed, and `Receive` fails as before. After 10 s it tries later deposits under savepoints. Only if one passes are those before it set aside. Without that proof, a service whose table is missing would set everything aside, and lose the chain's order. They are kept in the cursor's own row: a table of their own would outlive `pg_restore --clean` of an older dump, and be credited twice.
- **What is left:** A credit that hangs, or that fails only at the commit, names no deposit, and holds later ones up until the plan skips it. So do more than 4,096 failures in a row.
- **Tests:** `TestOrdersThatTheSignerRefuses…`, `TestABacklogThatWasSetAside…`, `TestAnOrderThatTheDatabaseRefusesStopsNoOther`, and aside_test.go.
