# An hour's soak

**The question.** With 50 ms blocks and one fault after another, do memory, files and waits stay level?

The drill `mixed` could not say. It counts its faults in block intervals, so with quick blocks it plays ten a second, and it restarts every node, which hides a leak. `soak` plays one fault of up to 5 s, waits for every node to reach the tip, and rests for 10 s. The first node of each role is paused, starved and cut off, but never restarted.

    quillway drill soak --quick --signers 4 --rate 300 --reads 300 --seed 1

## The first run

It ran the nodes of 1faedb50, in one region, with files in memory. Other work kept the machine at a load of 30 to 120, and more in the last minutes, so the waits say little. Each column is the end of ten minutes.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A signer's memory, MiB | 222 | 214 | 231 | 221 | 219 | 234 |
| A producer's | 212 | 214 | 229 | 226 | 210 | 210 |
| A gateway's | 238 | 255 | 275 | 285 | 290 | 292 |
| Open files, in that order | 50, 47, 59 | | 49, 48, 61 | | | 52, 49, 63 |
| Goroutines | 133, 146, 170 | | 131, 146, 166 | | | 137, 147, 170 |
| Disk, MiB | 19, 18, 56 | | 34, 34, 155 | | | 52, 51, 302 |
| p99 of the middle calm stretch, ms | 208 | 73 | 68 | 70 | 79 | **89** |

All 1,081,513 payments were confirmed, through about 270 faults and 73,000 blocks, and the audit was clean. The longest wait was 6.0 s; partitions with no quorum lasted up to 5 s.

The last calm p99 **missed** its target of 85 ms, which is a quarter above the third. We did not find out whether that was the machine.
Disks grow with the history, as [calculated](blocks-in-flight.md#a-year-of-20-blocks-a-second). The gateway's folder went from 421 files to 2,289.

At 300 a second this run could not have met [the ledger that forgot its refs](bugs/a-snapshot-made-the-ledger-forget-refs.md), which took over half a million in the window. A soak of the final code should have a quiet machine, and a rate that fills the window.
