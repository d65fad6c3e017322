# A reorg shrank as it left the picture

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** A reorg of 3 became one of 2, and then of 1.
- **Cause:** The page counted only the base blocks and tenures that it had read.
- **Fix:** A fork is shown whole or not at all.
- **Test:** `TestAReorgIsToldWholeOrNotAtAllAndItsWinnersAreMarked`.
- **Cost:** A fork leaves the picture with its first block.
