# Smaller snapshots

**The problem.** At 5,000 transfers a second a snapshot is due every 182 blocks, and with 40 million accounts it was 1.92 GB: 456 GB
written a day, on every node. The aim was 100 GB, with a restart still within 20 s.

**Rarer snapshots** were the obvious way, and were not built, because the figures at hand ruled them out. 100 GB needs one every 831
blocks. Two cores [replay](block-log.md) 180 blocks in 3.4 s, so a restart would take about 21 s. Worse, an empty node checks the signatures
of every block after the snapshot that it fetches: 8 million transfers, which is over 100 s without AVX-512.

**Only the accounts that changed** would depend on the traffic: transfers spread over all accounts would touch a tenth of them in each
interval, and a chain of such differences has to be folded into a whole snapshot now and then. Not built either.

**What was built** uses the fact that two thirds of an account is its key, which never changes or moves. A snapshot is now two files.
The new one takes over the keys of the one that it replaces, compares them with memory, and writes only the pieces that differ; so
damage to them is mended in passing, and the two snapshots still share nothing. Balances and nonces are varints, in a sparse file with a
slot for each piece. The schedule, the pieces that peers exchange and `balances.bin` are as they were.

**Measured** with `BenchmarkFullSize`: 40 million accounts, 720 blocks of 10,000 transfers, on two cores of a machine with a load of 60
to 100. One run each, from 45fb851 and ba04b87. With the benchmark's other files added, the kernel's count of bytes written agrees to within 1%.

| | Before | After |
|---|---|---|
| Three snapshots, from an empty folder | 5,760 MB | 3,281 MB, of which 2,560 were the two files of keys |
| Each further snapshot | 1,920 MB | 240 MB |
| So, a day at peak | 456 GB | 57 GB |
| A restart that replays 174 blocks | 7.9 s | 12.2 s |

The second run was slower throughout: finishing a block, which did not change, took 36 ms against 25. So the restarts say only that both
are within 20 s. Those balances take five bytes. The supply fits in 63 bits, so 40 million balances average about six at most; with three
for a nonce in the fifth year, a day comes to 85 GB. The keys are read once for each snapshot, which is 300 GB a day, mostly from the page cache
on a machine with memory to spare.

**What still grows.** Heads, on every node that has not skipped them: about 8 GB a year, from their size. A gateway's list of segments:
35 MB of memory a year.
