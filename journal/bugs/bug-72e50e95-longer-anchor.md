# A longer anchor paid no higher a rate than the one that it replaced

- **Found by** a model that read the code against Bitcoin Core's, and wrote none of it.
- **How it showed:** At 100 satoshis a virtual byte, an anchor that was five bytes longer also paid exactly 100. By its source, Core refuses such a replacement, so finality would wait about one more base block. Core was not run.
- **Cause:** A replacement paid the old fee and a satoshi for each byte, which raises the rate only if its length stays.
- **Fix:** It also pays the old rate for each further byte.
- **Test:** `TestALongerAnchorPaysAHigherRateThanTheOneThatItReplaces`.
- **Cost:** A few hundred satoshis, when an anchor grows.

**Open: an anchor that replaces 24.** When the market is at `base.max_fee_rate`, anchors wait in a chain, and the 25th carries all their fees. At a rate of 500 it paid 12,001, and Core sends nothing over 10,000. The 24 stay valid, so the next anchor only waits until one is mined. `TestNoAnchorPaysARateThatBitcoinCoreRefusesToSend` is expected to fail.
No lower fee can replace them. The producer could ask Core to drop its limit, but that is the last guard on the operator's coins, and we had no Core to try it on.
