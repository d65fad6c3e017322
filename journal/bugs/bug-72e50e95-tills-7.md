# In an upgraded folder, mending a url handed the address over

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The address had gone from Ana to Bo under 72e50e95. Her url was mended with `--same-holder`, and she got his next deposit.
- **Cause:** The fix of [shops-10](bug-72e50e95-shops-10.md) looked for her period, and that release kept none.
- **Fix:** Such a row never changes an account's ref. An unknown ref gets an undated period, which has a url and no blocks. A dated but empty one would have renumbered the present holder's line, and taken the minute after a removal.
- **Test:** `TestMendingARefThatTheFolderDoesNotKnowHandsNothingOver`.
- **Cost:** A mistyped ref mends nothing, and is not reported.
