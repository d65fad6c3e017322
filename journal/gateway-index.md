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

I had expected some 10 µs, and to need sorted runs of our own. At 2.3 µs, a sixth of checking the signature, Pebble stays.
`BenchmarkAdd` in `internal/gateway/index` times the real writer: 1.7 µs a transfer over its first million.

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
