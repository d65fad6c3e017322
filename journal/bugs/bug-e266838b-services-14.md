# A receiver passed over new deposits after blocks were replaced

services-14. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Old disks replaced a credited deposit's block. A new deposit below the cursor's height was never credited, and nothing said so.

**Cause.** A cursor whose balance proved false was taken for mistyped. `Incoming` dropped the balance, and went on from the same place.

**Fix.** It ends with `ErrFalseCursor` (`CursorError`), which says how to go on. Only a false opening balance is still mended in silence, since no block lies before it. So a balance that was mistyped at a later place now stops too.

**Test.** `TestACursorWithAWrongBalanceIsHeldToTheAccountsBeginningOrRefused`, and its twin in omissions.test.ts. They replace a test that demanded the silent mend.
