# TypeScript took an empty or null ref for no ref

- **Found by** a model that tested e266838b and wrote none of the code (tills-2).
- **How it showed:** A ref came from a blank cell, and a retry paid again.
- **Cause:** `checkRefs` passed over both.
- **Fix:** Only a field that is left out means no ref. The others are refused.
- **Test:** retries.test.ts.
