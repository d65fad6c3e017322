# Sixteen hashes at a time

**The problem.** At full size the state root was 14% of a signer. Among 40 million accounts, a block of 1,500 transfers changes about five accounts in each of 610 pages.
Each page was hashed by itself, with seven allocations, five pairs to a call, and five cache misses under way at once. Leaves and the transfers' root went through the library one message at a time.

**The limit.** 3,000 accounts need 7 blocks of SHA-256 for a leaf, and about 12 inner nodes of 2 blocks. That is 62 blocks for a transfer, or 0.9 µs at the 15 ns below. It also needs about 40 cache lines that no cache has, which is
0.6 µs if sixteen misses overlap. So the limit is about 1.5 µs for a transfer, and we had 6.3.

All figures are processor time on four cores of an EPYC with IFMA, whose other cores were busy.

| `BenchmarkSums`, ns for a message | The library | `wide.SumEach` | `wide.Hasher`, which copies and pads |
|---|---|---|---|
| 64 bytes | 149 | 30 | 43 |
| 192 bytes | 217 | 58 | 85 |
| 384 bytes | 378 | 106 | 129 |

`go test ./internal/chain/accounts -run - -bench QuickBlocks -benchtime 1000x -execution-accounts 40000000 -cpu 3`, in ns for a transfer, one pair of runs for each step:

| Change | The state root | The transfers' root |
|---|---|---|
| Sixteen lanes of AVX-512, and neighbouring pages hashed together as a *sheaf* | 6,331 to 4,858 | 504 to 236 |
| Prefetches for the next level and for ancestors' links, with `GOGC=400` on both sides | 4,373 to 3,633 | |

The first two were not timed apart, since a page alone does not fill the lanes.

**A wrong guess.** We expected the lanes to halve the root. Hashing fell to a fifth of it, and the rest was waiting for memory: on a virtual machine a miss also walks two sets of page tables.
A read that only warms the cache holds later instructions up until it ends, and a prefetch does not, so the hashing of one level now hides some of the next one's misses.

**What is in the way.** The siblings on one path lie in about seven different 4 KiB pages, since a page's nodes are stored level by level. A layout by subtrees would halve those walks. It was not built.

**Other processors** keep the library, and gain only the sheaves. Those with AVX-512 and no IFMA slow their clocks for it. No library that we found hashes messages of any length side by side without a goroutine and a channel for each.
The tests compare every length in every lane with the standard library. A node whose lanes were wrong would disagree with every state root at once, and so could confirm nothing.
