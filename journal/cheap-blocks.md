# What a quick block costs a signer

**The problem.** At 20 blocks a second, what a block costs however few transfers it has is half of a signer's work. The aim was 8 ms among 200 signers, from 37.

`perf` on 24 signers in five regions, with 100 ms blocks on busy cores, gave BLS 35%, Go's monitor thread 13%, its scheduler 8%, reading links 8%, writing them 7%, the rules and their loop 11%, disks 9%, and the lab's delays 3%. Among 200 signers, parcels come on top of that.

## Each change by itself

| Change | What it gains | How we know |
|---|---|---|
| [Narrow stripes](narrow-stripes.md) | 47 frames for a block in place of 200, and 44 ms | Simulated time |
| Threads have a timer slack of 500 µs | The monitor thread falls from 11.5% to 7.8%, and a signer's context switches for a block from 236 to 160. With 1 ms: 6.4% and 121. | 10 signers on busy cores, one run each |
| The lab holds a delayed write on a timer, and not in a goroutine that sleeps | One wake-up for each write, and not two. The times of delivery are the same. | Counted, not timed |
| A lane's write deadline moves once a second | One change of a timer fewer for each write | Counted, not timed |
| Votes carry a hint: the coordinate that compression leaves out | Adding 140 votes takes 0.2 to 0.3 ms, and not 4 to 5. That was on the path of each of three steps. A wrong hint is ignored. | `BenchmarkCertificate`, on busy cores |
| A statement is hashed once, a set's keys are tested once, and keys are added in bulk | About a fifth of a check | From the parts' costs; the machine was too noisy to show it |
| Eight tellers under a window, in a set of over 16 | 32 frames fewer for a block, of 76 that are not parcels | Counted |
| A node whose tip is moving gossips at every fourth beat | 12 statuses a second fewer, with their replies, and the pings that each draws on an idle link | Counted |
