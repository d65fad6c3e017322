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
| [Signers hush all but two tellers](fewer-frames.md) | 6 certificates of pledges and locks for a block, and not 18 | Counted |
| [Nodes hush the late owners of narrow stripes](fewer-frames.md) | 13 parcels among 200, and not 47. Among 100 real signers, 2.8 copies of a block come in place of 4.9, start included. | Simulated time; the runs below |
| A signer checks a signature certificate along with its next pledge or lock certificate | 2.1 ms for the two, and not 3.2. Its commit is up to three quarters of an interval later, and no wallet waits for that. | `BenchmarkCertificate`, on busy cores |
| Only the monitor thread has a timer slack of 2 ms | That thread falls from 7.2% to 3.8% of a signer among 100. With 4 ms it was 2.8%, but a blocked thread's work would wait as long. | The runs below; 20 signers on busy cores |
| A quick block is one chunk up to 352 KiB, and not one for each 64 | 30 parcels for a block of 30,000 a second among 30 signers, and not 130. Signers have the body 40 ms before they need it. | Counted |
| Its signatures go in batches of 1,024 or more, and not one for each core | With AVX2, 200 signatures take 6.1 µs each in one batch and 7.3 in two; 1,500 take 4.2, and about 5 in two | Busy cores |
| SHA-512 on four lanes of AVX2 | 0.39 µs for a message, its copying included, where the library took 0.47 without | Busy cores |
| A teller sends a certificate before it saves its own next vote | One sync less on the path of each of two steps | By construction; not timed |
| Gateways get no lock certificates | One of a gateway's three pairings | Counted |
| Links that are dialled by name make raw system calls too | Half of a real network's connections had lacked them | Seen in a profile on many machines; not timed |
| A block is not fetched while earlier blocks' chunks are still coming | At full size, 19 nodes had fetched 566 blocks in one surge. We take the cause to be that a starved node reads heads long before parcels. | A test; not timed |

None of the last eleven deleted anything.

## Where that leaves a block

ca594a4f and 9ffc2d86 ran in turn, three times each for 15 s, on 32 quiet virtual cores without IFMA, in five regions with five gateways and three producers. Every audit was clean. The later commit has other work too, chiefly on gateways.

| Signers, interval, transfers a second | | A block costs a signer, ms | Blocks a second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 100, 100 ms, 2,000 | Before | 25.6, 22.9, 23.1 | 7.9 to 9.2 | 651, 548, 543 | 1,201, 867, 672 |
| | **After** | **20.0, 19.6, 19.2** | 9.7 to 9.9 | 521, 512, 504 | **735, 697, 592** |
| 30, 50 ms, 20,000 | Before | 32.8, 31.7, 31.2 | 16.7 to 17.8 | 547, 532, 529 | 755, 707, 717 |
| | **After** | **26.0, 26.5, 26.4** | 19.6 | 495, 499, 495 | **578, 599, 579** |

The host took time from the very first run. **All three targets for one machine are still missed.** These are single runs that were not audited, of drafts that lacked only small changes:

- 30 signers at 30,000 a second fill the machine. The p99 was 964 ms, and 1,962 ms while the host took time. No quiet machine with IFMA was to be had.
- 200 signers make two blocks a second, with a p99 of 4.2 s. Empty blocks alone fill the machine, which is also why it takes them 50 s to start, where 100 take 5.

| Of the 19.6 ms among 100 | ms | Its floor here | What is in the way |
|---|---|---|---|
| BLS | 4.6 | 4.3 | Two checks that a vote waits for, a third that shares one of them, and three signatures |
| Waking up | 3.9 | 1 | Each burst of frames wakes a process with cold caches, and Go then wakes a second thread |
| Links, the relay and the lab's delays | 4.0 | 2 | 26 votes go out for each block |
| 200 transfers' signatures | 1.8 | 1.8 | |
| Disks | 1.6 | 1 | Seven syncs |
| The rules and their loop | 1.2 | 1 | |
| Execution, roots, fresh memory and the rest | 2.5 | 1 | |

So the floor is still about 12 ms, and 8 would take votes that are not pairings. Lists of ed25519 signatures would check in about half the time, at 6 KB for each certificate, and would change every record and proof that holds one.
At 30,000 a second, signatures are a third of a signer, and execution and roots 13%. With 20 blocks a second the 30 signers would need about 20 cores, and waits stay short only below about 23 for the whole machine.

On [separate machines](where-the-time-goes.md) none of this is the limit: each of 200 signers used 0.63 of a core at 30,000 a second, and waited 1 or 2 ms for its disk at each vote. So `--quick` picks one interval for sets of every size, and syncs and pairings stay on the rules' goroutine. A year of blocks takes the bytes that it did.

### Before those changes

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

- **One batch of signatures for a whole block,** in place of one for each core. Signatures were 37% of the profile with it, and 35% without. A block then came in several chunks, each checked as it came. It pays now that there is one.
- **One thread for each signer,** so that none wakes a second. Among 100 the scheduler fell from 13% to 6%, but blocks came slower and cost 21.8 ms against 20.9. With Linux's `SCHED_BATCH` too they cost 18.4, and the p99 was 791 ms against 661. One run each, on a host that took time.
- **Factors of 64 bits in a batch of signatures** would spare about an eighth of it, and weaken the check. **Sending each point's other coordinate** would spare a third, for a fifth more bytes. Neither was built.
- **Keys added by their difference from the whole set's sum.** With skewed weights a certificate names about half of the signers, so there is nothing to save. Not built.
- **No pings on busy links.** Routine pings are about 5% of the frames among 200, and 2% among 30. Not built.
