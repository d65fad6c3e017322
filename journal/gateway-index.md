# The gateway's index

**The problem.** Every gateway indexes every transfer, whoever it was sent to: one key for its id and one for each of
its accounts, so 150,000 random keys a second at ten times the peak. A wallet that waits must not wait for that.

**Confirmations do not use it.** The last blocks' ids are in memory, and a sender's nonce says whether a transfer can be
in any block at all, so a fresh submission searches nothing. The index is asked only about old transfers. When it is behind,
lost or damaged, those questions get `catching_up`, never `not_found` or `nonce_used`.

**Options.** A throwaway program put 6 million transfers, over 3 million accounts, into Pebble in blocks of 100,000, with
two cores. Single runs on a shared machine. Each ended with 300 to 670 MB of compaction still owed, so a long run costs more.

| Keys | Settings | CPU µs a transfer | Slowest block |
|---|---|---|---|
| whole id or account | Pebble's defaults | 6.5 | 1,980 ms |
| 8-byte fingerprint | Pebble's defaults | 4.9 | 2,377 ms |
| 8-byte fingerprint | no log, no compression, large memtable, lazy level 0 | 3.2 | 395 ms |
| the same, sorted first | the same | **2.3** | 172 ms |
| the same, in blocks of 10,000 | the same | 4.1 | 64 ms |

I had expected some 10 µs, and to need sorted runs of our own. At 2.3 µs, a sixth of checking the signature, Pebble stayed.
That was wrong: those runs were too short to pay for their compaction. See [below](#one-kind-of-index).

**No log.** The index records how far it goes in the same batch as each block's keys, so whatever a crash leaves is a true
prefix, and the rest is indexed again. Every start takes that path.

**Reading one transfer.** A page of history may touch a hundred blocks of megabytes each, and storing transfers in the index
would double the disk. So it keeps the offset and checksum of each 64 transfers in the chain's own file. Those 64 are also a
whole subtree of the block's Merkle tree, so a receipt hashes one page and the cached roots of the others. With the disk in
memory and a block of 10,000, `BenchmarkHandler` gives 23 µs for an old transfer, 91 µs for its receipt, and 1.7 ms for 100
entries of history.

**In parts.** One database grew without end, its write amplification went from 10 to 20 between 10 and 100 million transfers, and one flipped bit
discarded all of it. It is now cut by height into about eight databases over the window. The oldest is deleted whole, and damage rebuilds
one, while [the archive](archive.md) answers for what it has of those blocks.

## One kind of index

**The problem.** Pebble's compaction was a quarter of a busy gateway's processor time, and every gateway pays it for the whole chain. The archive
had an index of its own, of sorted runs. So we built the gateway's from those too, in `internal/archive/runs`, and measured both.

`BenchmarkPart` fills one part of the default window, 24 million transfers, and counts all processor time until the background is quiet. The table has medians of three
runs on an idle machine with `GOMAXPROCS=4`, and the range for the first row. Pebble is 3690a95, and sorted runs are 734672d.

| | Pebble, blocks of 10,000 | Runs | Pebble, blocks of 400,000 | Runs |
|---|---|---|---|---|
| Processor time for a transfer | 10.5 µs (8.6 to 11.0) | **1.25** (1.10 to 1.45) | 7.4 µs (7.4 to 8.0) | **0.95** (0.92 to 1.11) |
| Disk for a transfer | 55 bytes | **18** | 58 bytes | **20** |
| Finding an id | 30 µs | 24 | 44 µs | 29 |
| A page of history | 32 µs | 23 | 31 µs | 25 |
| Locating a transfer's bytes | **8 µs** | 25 | **10 µs** | 25 |
| The slowest block | **52 ms** | 248 | 648 ms | 277 |

The reads are of a finished part, which is one run. The newest part has up to about ten, and an id is looked for in each.

**Sorted runs stay.** At 200,000 transfers a second they take 0.2 cores where Pebble took 1.5. An entry is never changed or deleted, so it is written three or
four times in its life: when 2 million are in memory, at each merge of four runs, and when its part is finished. Pebble must allow for overwrites, and keeps each level sorted as a whole.

Two things got worse. A read always hashes and unpacks 512 entries, which shows where Pebble had a neighbouring key in its cache. And the indexer saves a run itself,
which holds up one block in 65 at peak for a quarter of a second. No confirmation waits for that.

A run's list is written after its objects, and names the last block's hash, so a crash still leaves a true prefix. A memo now has keys of its own, so
a filter reads only what matches, and the limit on keys scanned is gone. Only Pebble's file system interface is still used.
