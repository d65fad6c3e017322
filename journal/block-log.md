# The block log and snapshots

**The problem.** Blocks must be durable before a vote, heads are kept for ever, any file may be damaged, and a signer
with 40 million accounts and 8 GiB of disk must be back within 20 s of a crash.

**Logs with no index on disk.** Three layouts were weighed; only the last was built.

- Pebble. Damage to one of its own files can keep the whole store from opening, and we want to lose one block, not all.
- Logs with an index file. The index is a second thing to sync, to damage and to reconcile.
- Segments for fixed ranges of heights, scanned on first use, with 64 scans cached. The name of the file is the index.

A damaged record is a hole, not the end of the log: nothing after it is thrown away, and it is mended by appending it
again. If a hole sets the tip back, the node moves on over its own later blocks as soon as a peer has filled it.

**The body is written while it is checked,** to take the fsync out of the time before the vote. The price is that the
log can hold a good head with a wrong body, under a good checksum. So every read checks the transfers against the
header.

**A snapshot is its pieces end to end,** each with its path to the state root. One format is the file, the message
between peers and the balances file of a genesis, and it needs no checksum of its own. It is copied on write by account,
not by page, since every block touches every page; and written at 48 MiB/s with a sync for each piece. A checkpoint beside
it means that a start reads no older head. What stays in memory grows by about a megabyte a year, for history proofs.

**When.** A fixed number of blocks cannot suit both loads: 256 blocks at 50,000 a second are 4 GB, and two such
intervals do not fit on the disk. So the schedule counts transfers, from the chain alone, and all nodes agree on it. At
full size that is every 182 blocks at 5,000 a second, and every 64 at ten times that. The older snapshot is deleted before
a new one is begun. Bodies are dropped only if they are final and below both snapshots, so either one is enough to recover from.

**Measured** with `BenchmarkFullSize`, 40 million accounts, single runs on a busy machine. The files were in the page
cache; from a cold disk, add the time to read 1.9 GB and the blocks. Each restart came nearly a whole interval after
its snapshot. A crash while the next is being written replays up to 20 blocks more.

| Cores | Transfers a block | Load a snapshot | Blocks replayed | Whole restart |
|---|---|---|---|---|
| 4 | 10,000 | 1.8 s | 178 | 3.9 s (7.1 before cache misses were overlapped) |
| 2 | 10,000 | 5.5 s | 180 | 8.9 s |
| 4 | 100,000 | 2.0 s | 63 | 12.6 s |

Serving, checking, syncing and loading all 611 pieces, one at a time with no network, took 9.5 s.

**What failed.** The first version could not repair a run of lost heads with two switch blocks in it; see `bugs.md`.

**Known limits.** A node that is still writing one snapshot when the next is due skips that one, which can happen while
it catches up; a crash then replays more. An empty node must fetch every head since the genesis before it installs a snapshot:
see [coming back](coming-back.md).
