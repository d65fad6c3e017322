# Open: final receipts can stop verifying after the base role's clock was long ahead

- **Found by** a model that tested recent fixes, and wrote none of them.
- **How it showed:** After two leaps of that clock, or one that lasted longer than its size, a receipt failed `verify --base` once the signers had changed.
- **Cause:** The role looks for a leap only at the first block that is dated after now.
- **Fix:** None. No rule of the base role can tell this from a clock that is behind, as [upkeep-2](bug-72e50e95-upkeep-2.md) proves. Such a receipt must be fetched again.
- **Test:** `TestDatesComeBackAfterTwoLeapsOfTheClock` is expected to fail.
