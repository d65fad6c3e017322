# `bucket verify` failed a sound bucket of e266838b that had a guest

- **Id:** wardens-1. **Found by** a model that tested e266838b and its fixes, and wrote none of the code.
- **How it showed:** "end is missing", and in a copy for good.
- **Cause:** 2aef5dfa took spares for a sign that the bucket's writer also writes `end`, and listed them through the guest's folder. A guest writes spares and no `end`.
- **Fix:** Only the spares at the top count.
- **Test:** `TestAGuestsSparesDoNotMakeVerifyDemandANoteOfTheEnd`.
