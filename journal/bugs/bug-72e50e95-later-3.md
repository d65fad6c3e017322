# The url of a row with no ref could never be mended

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** 72e50e95 had taken a row with a url and no ref. The url moved, and after the upgrade a deposit was tried at the old one for ever.
- **Cause:** The fix of [keeping-3](bug-72e50e95-keeping-3.md) refused the mended row, and with a ref it was a new holder's.
- **Fix:** `notify add --same-holder` takes such a row, and the refusal says so. Nothing in the row tells a mended url from a new holder's, so to take it unasked would bring keeping-3 back.
- **Test:** `TestNotifyMendsTheURLOfAnAccountWithNoRefOnlyForTheSameHolder`.
- **Cost:** One flag.
