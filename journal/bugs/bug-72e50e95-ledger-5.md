# `Quillway-Stale` named a block that the balance beside it lacked

- **Found by** a model that checked a record of requests to the core, and wrote none of it.
- **How it showed:** At a gateway that was catching up, a balance after block 228 was marked `height=229`.
- **Cause:** An earlier fix, for marks that were too low, raised the mark to the tip as the reply left.
- **Fix:** The mark takes the height at which the answer is read.
- **Test:** `TestAStaleAnswersMarkIsNotOlderThanTheAnswerNorNewer`.
- **Cost:** None.
