# A country at full size, again

[The first runs](a-country-at-full-size.md) missed with a silent producer and in a storm of reads, and collapsed at the ceiling. Since then hand-offs no longer breed (9e7f5feb, 81ab7a18),
pools no longer fill with transfers that wait for a nonce (5ffb788f, c534c4a8), and a gateway queues proven reads. Each was shown on one machine of 32 cores, which holds neither 40 signers at the ceiling nor 200 at a country's rate.

## The questions, written before the runs

1. Do 40 signers in five regions now hold 250,000 transfers a second for three minutes, with 30% of the weight mute and a p99 under 4 s? If they do, do 200?
2. Do 200 signers with 40 million accounts now meet every scene of `bench/country`, on links of 1 Gbit/s?

## How the runs were made

As [before](a-country-at-full-size.md#how-the-runs-were-made), with the same caveats: virtual machines whose hosts withheld up to half of their cores, tunnels with packets of 60 kB, bare requests on shared connections, and young chains. What differed:

- **Links were capped,** each way. In H each gateway, each producer and each of the 25 heaviest signers had a machine with 1 Gbit/s. The other signers, nearly all two to a machine of 4 cores, had 2 Gbit/s for each machine. The loads had no cap. At the ceiling every machine had 3 Gbit/s.
- All machines had the larger TCP buffers of the sizing page, and producers and the five heaviest signers had 8 cores.
- **We touched 85% of each machine's memory before G and H, and it did no good.** These kernels hand freed pages back to their hosts. On five that had been treated so, a fresh GiB later took 2.9 to 3.4 s to touch, and 0.5 to 0.7 s straight afterwards. So every growing heap paid that.

G to L are all the runs; J was prepared and not made. Three tries before H measured nothing, by our own mistakes. One load was started after its time. One was started before the first block, since gateways pass `/readyz` while slower signers are still founding; `bench/country` now waits for a block. The third still had the second's timetable running, and was stopped.

## A country: every scene but the storm

H ran 7b93f157. Figures are the p99 of the worst 30 s in seconds, with the worst kind of sender in brackets. B is the earlier whole run, which had no caps. These are single runs on different machines, so no gain can be put down to one change.

| Scene | Target | B | H |
|---|---|---|---|
| Calm | 3 | 2.96 (**3.04**) | 2.83 (2.85) |
| Surge | 5 | **8.06** (9.54) | 3.33 (3.49) |
| Storm of reads | 3 | 2.85 (2.90) | **4.48** (5.18) |
| Its reads | 0.5 | **1.16** | **1.93** |
| Reorg | 5 | 2.85 (2.88) | 2.81 (2.85) |
| Silent producer | 5 | **5.76** (6.27) | 4.38 (4.38) |
| Killed producer, late commitments | 5 | 2.90 (2.94) | 3.66 (3.68) |
| The heaviest 30% frozen | 5 | **7.42** (8.77) | 3.18 (3.23) |
| Restarts in turn | 3 | 2.93 (2.94) | 2.88 (2.98) |
| A lost region | 10 | 7.78 (8.10) | 8.00 (8.16) |
| It comes back | 10 | 4.48 (5.31) | 3.25 (3.71) |
| The lightest 30% mute | 5 | **34.8** (36.6) | 3.07 (3.13) |
| 30% forging | 5 | **9.41** (10.8) | 3.15 (3.18) |
| A stalling producer, with 30% and a gateway | 10 | **14.8** (16.4) | 5.63 (5.73) |
| Two blocks, in a partition of 5 s | 10 | 9.15 (9.73) | 8.64 (9.66) |
| Cold start: the longest wait | 60 | 39.4 | 21.5 |

All 19.7 million transfers were confirmed. Of 77 million reads, 680,000 failed; the run has a lost region and a cold start. No hand-off was for backlog until the stalling producer's scene. One gateway's machine was lost for good near the end of the last scene, which we had not planned.

**The storm filled one gateway's link.** The load sends at least a quarter of everything to one gateway, so 75,000 proven reads a second in the storm. By its machine's counters it sent about 0.5 Gbit/s in calm, and all that its cap allowed in the storm.
It sent 1,200 segments a second again, against 90 in calm and 7 to 20 at two other gateways, with nearly 3 cores idle. Blocks kept their pace, so we take it that payments' answers queued behind the reads, or were lost with them. We did not repeat the scene with no cap.
A gateway sheds reads when it is short of time, but nothing tells it that its link is full. B's miss shows that a wider link alone would not meet the reads' target: here too the storm's first second, on new connections, had a p99 over 1 s in every region.

**The audits** were as before, one for each of the ten loads. None found a violation. Eight were clean at once. Two gave up, at blocks 37 and 304, after four requests in a row to their one gateway had failed. Run again on the same histories and gateways, they replayed the whole chain, and were clean.
We do not know why the requests failed: those gateways had idle cores, and the audit does not keep the error.

## The ceiling: 150,000, and not 250,000

The network was that of run E: 40 signers, of which the 16 that are not mute are all needed, and have 8 cores. **So 200 signers were not tried.**

| Run | Nodes | Offered | |
|---|---|---|---|
| G | 7b93f157 | 250,000 | Fell behind as the load rose. Six hand-offs in 16 s, and then about 170,000 a second until the load's end. The p99 was 27 to 31 s after 50 s. |
| I | 325e565f | 250,000 | The same, and then about 190,000. One load's p99 was 27 s after 68 s. |
| K | 325e565f, a slack of 4 s, one bidder | 250,000 | One hand-off, and then about 180,000. One load's p99 was 20 s after 52 s. |
| L | 325e565f | 150,000 | **Held for three minutes, with a p99 of 3.29 s** in the worst 30 s, and a longest wait of 3.76 s. No hand-off. All 27 million were confirmed. The five audits were clean. |

G, I and K were stopped with their backlogs, and not audited. F, the earlier run at 150,000, had 18 hand-offs in 40 s.

**Why it falls behind.** A block of 400,000 to 500,000 takes about 1.4 s from its seal to a gateway. With the interval, that is within 0.1 s of the wait at which gateways complain.

- In G and I an election tipped it. A winner begins to stream only when the block before its own is signed, which leaves it a third of the interval. In I its block had 278,000 after one of 480,000, and took 2.0 s. In G the winner was not standing, and its block had 114,000. In L, winners' first blocks were whole.
- A hand-off's first block had 70,000 to 240,000, with over a million in the pool, so each one added to the backlog.
- **A wrong guess** was that a longer slack and no change of producer would be enough. In K the producer's blocks stayed near 315,000 and were signed in 1.0 s, while its pool grew to a million with almost none stranded. Its host withheld 3.7 of its 8 cores, so K does not settle the matter. Its successor's blocks had up to 648,000, and took 1.2 to 2.9 s.

**Why it stays behind is still open.** [The changes for a scattered backlog](scattered-backlog.md) helped: a producer's pool had 130,000 to 300,000 stranded in I, against up to 700,000 in G, and a gateway all but stopped refusing after 25 s.
But blocks stayed near 385,000 and were signed in 1.1 s, with 3 cores or so idle even at the gateways. An outbox held 100,000 to 300,000, most of it stranded, while the loads had 5 million waiting. So most of the backlog never gets as far as an outbox.
Look next at the requests that gateways turn away whole, and at the load's own limit on open submissions, which we did not tell apart.

What we would try after that: let a winner stream its block while the one before is being signed, as an acting producer does.
