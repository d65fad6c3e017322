# A bank file that was stamped in UTC was paid early

steps-2. Found by a model that tested the fix and wrote none of it.

**How it showed.** With `TZ=America/Mexico_City`, a pain.001 whose `CreDtTm` ended in `+00:00` was paid two hours before it was due. With no `TZ`, one for the 31st that was stamped 01:00Z on the 31st was paid at once, at 19:00 on the 30th in Mexico.

**Cause.** [The fix before](bug-e266838b-bank-files.md) knew UTC only by the letter `Z`. And it took a stamp in UTC for the clock of the place where the file was made.

**Fix.** An offset of 0 shows no zone, however it is written. Only a stamp with no zone, which the standard calls local time, shows that the day has come.

**Cost.** On a server with no zone set, a file for today that is stamped in UTC waits until 12:00 UTC, or for `TZ`, which the error names. A program that writes UTC with no zone at all is still believed.

**Test.** `TestAStampInUTCShowsNeitherThePayersZoneNorItsDay`. It replaces the case of `TestTheDayOfExecutionIsThePayers` that demanded that `+00:00` be believed.
