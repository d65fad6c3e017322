# A bucket that lost objects was mended in silence

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** Three objects were lost and made again, with no alarm and no line in the log.
- **Cause:** Damage was reported only after the repair, when it was gone.
- **Fix:** The alarm is raised when a second look confirms the damage. `quillway_archive_found_damaged_total` counts those, since an alarm may end between two scrapes.
- **Test:** `TestOneRoundOfTheScrubMendsEachObjectAndRaisesTheAlarmForDamage`.
- **Cost:** None.
