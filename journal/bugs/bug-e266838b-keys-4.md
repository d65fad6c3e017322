# A second change of keys left the dropped officers as master

keys-4, found by a model that tested e266838b and wrote none of the code.

**How it showed.** A treasury whose policy was both spender and master changed its spender. The dropped officers changed the keys back, and took the money.

**Cause.** Only the command asked about the master, and only at the first change.

**Fix.** `NewKeyOrder` and `keyOrder` refuse a later change that replaces a spender which is the master too, unless it names a master. `--keep-master` names the old one, which costs one reserve. The libraries still take a first change with no master, since that is how a passkey or a cold key enrols a phone.

**Test.** `TestNoChangeOfKeysLeavesTheReplacedOnesAsMasterUnasked`, and its twin in TypeScript's `keys.test.ts`.
