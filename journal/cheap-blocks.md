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

## Where that leaves a block

Single runs of about 20 s on 32 quiet virtual cores without IFMA, in five regions with five gateways, and not audited. The cost is all the signers' processor time, for each signer and block, with its transfers.

| Signers | Interval | Transfers a second | A block costs | Machine busy | p50, p99 |
|---|---|---|---|---|---|
| 60 | 100 ms | 2,000 | 22.8 ms | 54% | 477, 566 ms |
| 100 | 100 ms | 2,000 | 22.0 ms | 79% | 547, 670 ms |
| 200 | 250 ms | 2,000 | 51 ms | 90% | 1,234, 2,040 ms |
| 200 | 100 ms | 2,000 | Blocks came under twice a second | 87% | 4,669, 6,693 ms |
| 30 | 50 ms | 15,000 | 27.0 ms | 76% | 506, 605 ms |
| 30 | 50 ms | 30,000 | 44 to 91 ms, as blocks fell behind | 85 to 90% | 751 to 1,384, 1,840 to 2,935 ms |

The fourth row was run earlier, with six tellers. **The aim of 8 ms is missed, and so are the waits for 200 signers, and for 30 at 30,000 a second.** Both fill the machine. These are the 22 ms of the second row:

| Part | ms | Its floor here (estimated) |
|---|---|---|
| BLS: three votes and three checks | 5.0 | 4.2, if signature certificates shared another check's pairing |
| Links, the relay and the lab's delays, for 91 writes and 137 reads | 6.7 | 2, at the kernel's cost alone |
| Waking up: Go's scheduler and monitor, 228 switches | 3.5 | 1 |
| 200 transfers' signatures | 2.3 | 2.3 |
| The rules and their loop | 1.9 | 1 |
| Disks | 1.3 | 1 |
| Execution, roots and the collector | 1.3 | 1 |

So this machine's floor is about 12 ms, and 200 signers at ten blocks a second have 16 ms each at the very most. The estimate of 6 ms assumed checks of 0.8 ms; a busy virtual core takes 1.4. It also left the transfers out.
On separate machines the same 22 ms is under half of one core at 20 blocks a second.

At 30,000 a second the limit is not a block's fixed cost. Transfers' signatures are 35% of a signer's time, links and the relay 22%, and BLS 7 to 13%. Gateways and producers take 38% of the nodes' time besides.

A full machine does not recover by itself among 200: late blocks are larger, and a larger chunk needs a wide stripe, which costs more.

## Tried, and not kept

- **One batch of signatures for a whole block,** in place of one for each core. Signatures were 37% of the profile with it, and 35% without.
- **A signer's signature certificates, checked along with its next pledge or lock.** Two together took 2.35 ms, and 3.15 apart, on busy cores. That saves 4% of a block, and adds 0.8 ms to a vote's path and up to 55 ms to a signer's commit. It was built, and never timed on a whole network, so it is not merged.
- **Keys added by their difference from the whole set's sum.** With skewed weights a certificate names about half of the signers, so there is nothing to save. Not built.
- **No pings on busy links.** Routine pings are about 5% of the frames among 200, and 2% among 30. Not built.
