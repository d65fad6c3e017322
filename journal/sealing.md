# Sealing 300,000 transfers a second

## The problem

A gateway that keeps up has one segment to seal at a time, and one goroutine did all of it. `BenchmarkSeal` gave 203,000 transfers a second, which is below the chain's target.
Of its 5.2 µs for a transfer, compressing pages took 1.8, the files for SQL 0.8, and checking the blocks that it read 0.4.

## What was done

Reading, the pages, the files for SQL and the index's entries are now stages that work side by side. Pages are compressed on a quarter of the cores, and objects are written and read back in the background.
A busy segment is sealed alone, since it has those cores already and its entries take 2 GB.

Each figure is one run over three segments, into a folder, with senders and receivers that all differ. The blocks are made in memory and hashed, so reading them from a disk is not timed.

| | Cores | Transfers in a block | A second | µs of processor each |
|---|---|---|---|---|
| Before | 4, on a busy machine | 60,000 | 203,000 | 5.2 |
| Stages side by side, with one core for pages | the same | 60,000 | 318,000 | 5.5 |
| The same, with two cores for pages | 8, on a quiet one | 100,000 | 784,000 | 3.5 |

## What failed, or was left

- **Saving processor time.** Ids are no longer compressed in the files for SQL, rows are written a thousand at a time, and the read-back uses `bytes.Equal`. The profile promised half a microsecond, and the busy machine showed none of it.
- **Pages without compression** would save a third of the time. It was not tried. A bulk sender's pages do compress, and a repair that wrote other bytes would leave a second copy of the segment in the bucket.
- **A bucket that is far away** was not timed. At this rate it must take, and give back, 77 MB a second.
