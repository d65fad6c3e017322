# An empty memo filter gave every transfer

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** `?memo=`, as from a shop whose variable is empty, gave all of an account's transfers as if they matched.

**Cause.** An empty parameter was taken for an absent one, by the gateway and by both clients.

**Fix.** An empty parameter is `malformed`, unless it says what the client has already, as a cursor does. The clients pass an empty memo on, and send none if they are given none.
To give the transfers with no memo would have been as true to the reference. But the TypeScript client sent `memo=` for no filter, and its users would have lost rows in silence.

For a while the gateway made an exception for the exact query of the released TypeScript client, so that its `history` went on working. That kept the bug for just those apps, since they send the same bytes for `memo: ""` as for no memo. No rule can answer the one and refuse the other, so the exception is gone.

**Test.** `TestAnEmptyParameterIsNotTakenForAnAbsentOne`.

**Cost.** In a TypeScript client of 72e50e95, `history` with no memo fails with `malformed` until that client is upgraded. Its other calls do not send the parameter.
