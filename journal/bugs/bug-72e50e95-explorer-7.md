# The winner of an orphaned base block was not marked

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** The list and the picture named different winners of one height.
- **Cause:** The entry ignored that its tenure was orphaned.
- **Fix:** The entry says so.
- **Test:** `TestAReorgIsToldWholeOrNotAtAllAndItsWinnersAreMarked`.
- **Cost:** None that was seen.
