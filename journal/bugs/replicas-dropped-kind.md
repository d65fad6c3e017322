# TypeScript's replicas paid an order to freeze

- **How it showed:** `account.send({ kind: "freeze", ... })` was told as `confirmed`, but was a plain payment to the suspect.
- **Cause:** The order's five fields were picked out of the object, and the rest dropped. The same lost `validUntil`, `fee`, and the option `wait: "final"`. A memo that was an array of numbers was cut to bytes, and `evenIfFrozen: "true"` meant false.
- **Fix:** Every object that the package takes is refused if it has an unknown field, and those two fields must have their types. A plan is refused if it has an unknown or repeated field at any depth. Go's structs cannot have one.
- **Tests:** `TestTypeScriptDropsNoFieldOfAnOrder`, `TestNoPartOfAPlanIsDropped`.
