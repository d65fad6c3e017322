# A released TypeScript client's `history` fails at today's gateways

- **Found by** a model that tested the fixes of nodes, and wrote none of them.
- **How it showed:** With no memo, the `history` of 72e50e95 gets `malformed`.
- **Cause:** It sends `memo=` for no filter, which the fix of [core-2](bug-72e50e95-core-2.md) refuses.
- **Why it stays:** That client sends the same bytes for `memo: ""`, so a gateway must treat both alike.

  | A gateway could | But then |
  |---|---|
  | Give every transfer | A shop whose variable is empty takes any transfer for its order's payment. |
  | Do that only for this client's order of parameters | Its apps keep that wrong answer, by code that serves only an old program. This was tried, and taken out. |
  | Give the transfers with no memo | Every whole history loses rows in silence. |

  Only a refusal answers nobody wrongly, so users gain by the break. The changelog has the step: upgrade that client before the gateways.
- **Test:** `TestAnEmptyParameterIsNotTakenForAnAbsentOne`.
