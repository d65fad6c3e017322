# A signer's fixed costs

**The problem.** Among 16 signers at 10,000 transfers a second, [a signer took 10% more than at 82e19f7](roofline.md), though its signatures had become far cheaper. The aim was 60% of 82e19f7's.

**The profile.** `perf` on 16 idle signers showed little of our own code. Over half of the samples were in the kernel, going to sleep and waking. Go's monitor thread alone had 30%: a system call in an idle process wakes it, and it then polls every 20 µs.
Go's own profiler shows none of that thread.

| Change | What it gains by itself |
|---|---|
| Links read and write with raw system calls, which the scheduler does not hear of | The monitor fell to 13% of an idle signer, and the whole by 12%, in one profile of each. Connections that are dialled by name keep the ordinary calls. |
| Until 200 ms before the seal, a chunk goes out only every 200 ms, or at half of the largest. The largest is at least 384 KiB, in place of 128. | By arithmetic, about half the stripes at that rate. It was not timed alone. Blocks of 200 ms or less gain nothing. |
| Ping the bulk and calls lanes only every 16 s | **Dropped.** Small networks then took longer to notice a forgotten connection, and a test rightly failed. |

`bench/measure --net '--accounts 100000 --signers 16' --load '--reads 0 --rate 10000 --duration 10s' --no-audit`, in turn on four cores of a busy machine, with IFMA:

| | µs a transfer | p99, ms |
|---|---|---|
| 82e19f7 | 8.1; 8.4; 10.7 | 2,355; 2,429; 6,423 |
| Before | 9.4; 9; 9.2 | 2,345; 2,355; 2,417 |
| With both changes | 7.4; 7.7; 8 | 2,308; 2,376; 2,572 |

The last runs of 82e19f7 and of both changes met a surge of other work on the machine.

**The aim is missed.** What is left of an idle signer is mostly wake-ups: the rules look at the clock every 50 ms, a dozen other loops have timers of their own, and each message passes through a reader's and a writer's goroutine.
Rules that name their next deadline would remove the most. The finality tracker also reads a head from disk at each step, which is 3%.
