# The doctor passed a partly copied bucket without looking beyond its first gap

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The next keeper's disk and bucket were then replaced, as the guide allows, and a final payment was left in no bucket.
- **Cause:** A start finds segments only up to the first lost manifest, and the census ended its first round there. The rest was found once the gap was filled, and was left to a slow round.
- **Fix:** In [one table](../one-table-of-damage.md), a segment counts as unchecked until it has been sized, whenever it turns up.
- **Test:** `TestTheCheckerAlsoLooksAtWhatTurnsUpBeyondAGap`.
- **Cost:** In a shared bucket, each segment that another gateway wrote costs a few small reads.
