# An empty memo filter gave every transfer

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** `?memo=`, as from a shop whose variable is empty, gave all of an account's transfers as if they matched.

**Cause.** An empty parameter was taken for an absent one, by the gateway and by both clients.

**Fix.** An empty parameter is `malformed`, unless it says what the client has already, as a cursor does. The clients pass an empty memo on, and send none if they are given none.
To give the transfers with no memo would have been as true to the reference. But the TypeScript client sent `memo=` for no filter, and its users would have lost rows in silence.

The first fix refused that too, and so broke `history` in every released TypeScript app. Those clients always begin with `memo`, `order`, `cursor` and `limit`, in that order, which no other shipped client does. In just that query an empty memo is still no filter.

**Tests.** `TestAnEmptyParameterIsNotTakenForAnAbsentOne` and `TestATypeScriptClientThatSpellsOutItsDefaultsGetsItsHistory`.

**Cost.** One special case in the gateway. An earlier TypeScript client sends the same bytes for `memo: ""` as for no memo, so only an upgrade of that client mends its case.
