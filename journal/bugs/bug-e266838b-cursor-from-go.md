# TypeScript took the balance in Go's cursor for unknown

A model that tested the fixes to e266838b, and wrote none of the code, got a `HoleError` from a cursor that Go could read on from.

**Cause.** Go writes `known`, and leaves out a balance or a nonce of 0. TypeScript needed both.

**Fix.** `incoming` and `statement` read either form, with `readCursor`, so cursors that are stored already work too.

**Test.** sdk/typescript/test/cursor.test.ts.
