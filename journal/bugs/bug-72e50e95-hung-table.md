# A file for SQL on which a server hung was not written again

- **Found by** a model that read the archive's latest fixes, and wrote none of them.
- **How it showed:** Only in a test. The census failed on that file for as long as the hang lasted, unless the scrub came by.
- **Cause:** The census had begun to read the end of such a file, by a negative offset. An object that hangs counts as lost only if the server gives the same range of a new probe, and that offset made the probe empty.
- **Fix:** The probe is at least as long as the range.
- **Test:** `TestAFileForSQLOnWhichAServerHangsIsMendedThoughOnlyItsEndWasRead`.
- **Cost:** None.
