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

At 300 a second this run could not have met [the ledger that forgot its refs](bugs/a-snapshot-made-the-ledger-forget-refs.md), which took over half a million in the window.

## The second run

It ran a8b58a69, which has the ledger's final rules, with `--rate 3000 --reads 1000 --junk 100 --rivals 0 --seed 2`. At 20 blocks a second that keeps about 600,000 refs in the window.
The machine was again busy: two whole runs of the checks shared its cores, at loads of up to 850.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A signer's memory, MiB | 240 | 210 | 236 | 216 | 241 | 224 |
| A producer's | 250 | 221 | 260 | 227 | 273 | 274 |
| A gateway's | 518 | 462 | 549 | 428 | 469 | 517 |
| Open files, in that order | 51, 48, 90 | | 49, 48, 72 | | | 50, 50, 70 |
| Goroutines | 137, 138, 181 | | 133, 137, 183 | | | 135, 141, 170 |
| Disk, MiB | 105, 102, 428 | | 161, 157, 1,171 | | | 126, 123, 2,301 |
| p99 of the middle calm stretch, ms | 1,063 | 407 | 493 | 1,031 | 248 | 279 |
| p99 of the whole part, s | 5.4 | 0.8 | 3.1 | **74** | 1.2 | 1.3 |

All 10,809,442 payments were confirmed, through 269 faults, and the audit was clean. Memory, open files and goroutines stayed level, and the last part met its targets.

**The waits did not stay level.** The longest was 123 s, though no gap between blocks was over 5.5 s. The fourth part fell in the machine's busiest minutes, and the load's own p99 lateness was 31 s. Halfway through it we stopped other work, and raised the soak's priority. So we take the machine for the cause, but no soak has yet had a quiet one.
