# With quick blocks, `notify --wait final` fell behind without end

- **Found by** a model that tested how the network ages, and wrote none of it.
- **How it showed:** With blocks of 100 ms and a gateway 150 ms away, it lost about 27 minutes in each hour.
- **Cause:** Blocks were fetched 16 at a time, but their statuses were proven one after another.
- **Fix:** The statuses of a batch are proven side by side. Proving only the last block would hold the first ones back until the next anchor.
- **Test:** `TestTheFeedOfFinalBlocksOutrunsAChainThatIsQuickerThanARoundTrip`, in simulated time.
- **Cost:** Up to 16 waits at the gateway in place of one.
