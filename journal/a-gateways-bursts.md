# A gateway's bursts of work that no wallet waits for

**The problem.** At full size, with 100 ms blocks, 89 and 93% of the slowest 1% of calm payments went through the busiest gateway. Its machine had 8 cores: the gateway used 2.7, the tunnel 1.9, and the host withheld 1.3 to 1.7. In an ordinary second its median was about that of the others. The slow payments came in bursts.

## What the bursts were

That gateway's machine used 4.2 cores in most seconds, and up to 5.9 in the slow ones. Bodies of blocks came at most 36 ms later than at its neighbour, but were checked up to 210 ms later. Other gateways had a core's rise in the same seconds, and room for it.

- **Every 14 s the index saved its memory,** which is 2 million entries of 140 blocks. The merge made a new list at each of its seven steps: 290 MB of garbage in a moment, on machines that touch fresh memory at 0.3 GB/s. The first such moment was the worst second of three acts in four.
- **Every 6.4 s a segment was sealed,** by four stages side by side. The bucket's pace would have spread that, but a folder ignores it.

The timing is the evidence. No profile of those seconds was taken at full size.

**Wrong guesses.** The hot payer: its waits were the worst only because all of them go through that gateway. A lock, or the writer of one connection: the gateway's own count of the time from a commit to a reply was under 128 ms throughout, and on four cores the same traffic showed no slow second. The tunnel: blocks came through it on time.

## The changes

| Saving 2.1 million entries, `BenchmarkWrite`, three runs | ms | MB allocated |
|---|---|---|
| A new list at each step | 159 to 170 | 289 |
| **Two lists that are used again, a page of each block at a time, and no branch on the keys** | 98 to 105 | 48 |

The least is one part's entries and the bytes that are written, which is about 28 MB. A segment's index is merged by the same code. The bytes on disk are the same.

**A segment is sealed two blocks at a time,** over 16 µs for each transfer, but within half of the time until the next and within 4 s. One that has another waiting behind it is sealed at once, as before. So the same work is done, and none is put off past the next segment. The cost is that a segment reaches the bucket up to 4 s later. The tail has its blocks meanwhile.

One gateway on two cores of a quiet machine of 32 took 30,000 payments a second, of which 7,000 were single, and 25,000 proven reads. These are audited runs of 32 s, in turn, with both changes. They were not timed apart.

| | Payments' p99, ms | Longest | Reads' p99 | Cores | Peak MiB |
|---|---|---|---|---|---|
| Before | 883, 284, 421 | 1,266, 354, 697 | 123, 46, 54 | 1.69, 1.53, 1.60 | 963 to 1,008 |
| After | 238, 283, 210 | 431, 379, 237 | 34, 39, 23 | 1.50, 1.53, 1.44 | 1,075 to 1,167 |

One pair on two cores of a busy machine, with a quarter of the reads, went the other way: 209 ms before, and 239 after.

## Where the rest goes

The busiest gateway's profile is flat. Of 2.5 cores, reading requests and answering balances take 0.7, replies to payments 0.15, everybody's blocks 0.45, links to peers 0.3, the archive and the index 0.2, and the collector and the allocator 0.3. Nothing else was cut.

**Not built:** a lower priority for the archive's threads, since one that is not running holds up Go's collector for all. And having reads give way at 100 ms in place of 200: the load is open, so that moves work and saves none, and a queued read costs more.
