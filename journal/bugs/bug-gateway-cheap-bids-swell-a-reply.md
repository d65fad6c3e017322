# Cheap bids on the base chain made `/v1/base` take memory without a bound

**How it showed.** Found by reading. A base block can hold over 20,000 bids. One request kept up to 200 such blocks at once, and listed every bid, with no charge to its client.

**Cause.** The reply had a bound on blocks, and none on what a block holds.

**Fix.** Base blocks are read one at a time, and each lists its 100 largest bids.

**Test.** `TestCheapBidsDoNotSwellTheListOfBaseBlocks`.

**Cost.** Smaller bids than those must be read from a base node. A request still reads up to 256 base blocks, in its client's share of time.
