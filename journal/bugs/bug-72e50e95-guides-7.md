# The doctor passed a partly copied bucket without looking beyond its first gap

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The next keeper's disk and bucket were then replaced, as the guide allows, and a final payment was left in no bucket.
- **Cause:** A start finds segments only up to the first lost manifest, and the census ended its first round there. The rest was found once the gap was filled, and was left to a slow round.
- **Open.** This fix passed the test, but came too late for anybody to try to break it, and is left out: The census looks at once for every segment that the gateway finds and did not write itself. Until then the doctor fails, and `submit` lets no keeper go. To end the first round only once the archive is up to date would not do, since a new disk does not yet know how long the chain is.
- **Test:** `TestTheCensusAlsoLooksAtWhatTurnsUpBeyondAGap` is expected to fail.
- **The fix would cost:** In a shared bucket, each segment that another gateway wrote costs a few small reads, and the doctor says for a moment that it is still checking.
