# Forty million accounts in memory

**The problem.** A signer has 3.5 GiB for 40 million accounts. It must work out a block's state root between the
seal and its first vote, and a gateway must answer 20,000 reads a second while blocks are committed.

**What was known.** Trials before the project began had 20,000 reads and writes take 6 ms in a flat array and 193
to 221 ms in Pebble; a Go map as the index took 4.3 GiB; a dense tree gave a root in 28 ms where IAVL took seconds.
So only the flat array was built. The choices below within it were reasoned, except where figures are given.

- **Pages.** The array is cut into pages of 65,536 accounts, each with its own subtree. One unit serves for hashing
  on several cores, for growing without moving anything, and as a piece of a snapshot. The tree has a fixed depth, so
  the root does not depend on the page size and all proofs are alike.
- **Off the heap,** because the collector lets garbage grow in proportion to what is live.
- **Finish hashes, Commit copies.** A draft keeps the nodes that it computed. While they are copied in, the draft
  itself answers for its accounts, so readers wait only for a pointer to be swapped.
- **The index grows by carrying.** At 70% full, each new account carries 8 old ones into a bigger table. Shards that
  each rehash at once were considered: they fill evenly, so they would all rehash within a few blocks.
- **What it gives up:** accounts lie in order of arrival, so there is no proof that one does not exist.

**Measured** with `BenchmarkFullSize` in `internal/chain`: 40 million accounts, 3 million active ones spread evenly
over them, no signatures, a real disk. Single runs on cores of a Xeon that was busy with other work. Median (worst), in ms.

| Cores | Transfers a block | Apply | Finish | Hold, with Finish and fsync | Commit | Worst read | Peak memory |
|---|---|---|---|---|---|---|---|
| 4 | 10,000 | 12 (93) | 13 (48) | 15 (68) | 3.0 (92) | 4.6 | 2.53 GiB |
| 2 | 10,000 | 11 (26) | 16 (38) | 20 (59) | 3.6 (13) | 1.9 | 2.47 GiB |
| 4 | 100,000 | 145 (284) | 81 (196) | 105 (234) | 12 (24) | 11 | 3.03 GiB |

The runs on 4 cores wrote a snapshot meanwhile. Reads were sampled about once a millisecond; their median was 2 µs or less.

**A wrong guess.** Applying a transfer was expected to take about 0.6 µs. It took 3, and the profile showed waiting
for memory: an index slot and then a record, for sender and then receiver. `warm.go` now reads what a batch will need
in tight loops first, so that the misses overlap, and does the same before a page is hashed. In two alternating pairs
of runs, on 4 cores with 10,000 transfers:

| | Before | After |
|---|---|---|
| Apply | 29.4, 22.7 ms | 12.4, 9.9 ms |
| Finish | 16.2, 10.6 ms | 10.4, 8.3 ms |
