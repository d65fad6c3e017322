# A receiver passed over new deposits after blocks were replaced

services-14. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Old disks replaced a credited deposit's block. A new deposit below the cursor's height was never credited, and nothing said so.

**Cause.** A cursor whose balance proved false was taken for mistyped. `Incoming` dropped the balance, and went on from the same place.

**Fix.** It ends with `ErrFalseCursor` (`CursorError`), which says how to go on. Only a false opening balance is still mended in silence, since no block lies before it. So a balance that was mistyped at a later place now stops too.

The new blocks may bring just what the old did. So a cursor inside a block is also refused if every gateway denies the transfer that it followed, which costs one request at each start. That is only their word, so the error is an `ErrOmission`: as `ErrFalseCursor`, a client's only gateway could have it tell of a loss that never was. A block's hash in the cursor would prove more, but every stored cursor lacks one.

**Test.** `TestACursorWithAWrongBalanceIsHeldToTheAccountsBeginningOrRefused`, `TestACursorIsRefusedThoughTheBlocksThatReplacedItsOwnHaveBroughtAsMuch`, and their twin in omissions.test.ts. They replace a test that demanded the silent mend.
