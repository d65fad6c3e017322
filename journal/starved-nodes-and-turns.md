# Starved nodes, outages and turns

**The problem.** [At full size](where-the-time-goes.md#what-is-in-the-way-now), producers lost their turns for what was not their doing, and starved ones won elections. Each hand-off left 500 ms or more between two seals, and voided the blocks in flight. [The rules](../docs/protocol/turns.md) say what was kept.

**The limit.** While the quorum sets the pace, no hand-off can help, so the limit is none. An election must leave the time from a seal to its pledges' certificate, which is 160 to 180 ms across five regions, and one more seal.

## What the traces showed

Those of 200 signers are of a6a32654. The small ones have 4 signers on four busy cores, of which one is held to a single core and stopped for most of every 20 or 40 ms.

| Trace | Cause | Change |
|---|---|---|
| Small, with another signer frozen | The starved signer was 45 blocks behind, but answered probes at once and heeded complaints. The mandate was made 120 ms after it had caught up, and ten blocks in flight were lost. | A node leaves out its arrears (`arrears.go`). |
| The same, by reading the rules | The other signers' causes never ended. So a turn that one signer's patience had saved would end at its next hiccup. | A delay that has ended is forgiven (`forgive.go`). |
| 200 signers, after every node was killed for 10 s | Gateways came back empty, so their excuse for an outage ended after 0.8 s. Wallets then came back, and nine turns ended in 17 s. | The outage's length sets the ceiling (`aftermath.go`), [at a gateway that has a backlog](bugs/bug-relays-1.md). |
| 200 signers, after a partition | The first complaint counted as the 4 s of silence ended, and then one every 2 s, while blocks carried 80,000 a second or more. Some gateways' oldest payments were served far later than new ones. We take those for spare transfers, which go last; the trace does not say. | Their waits count from the outage's end. |
| The same | An election 1.2 s into the drain left a gap of 557 ms. | Winners decline during a drain. |
| 200 signers, calm | A winner with 33% of its cores stolen sealed in 22 ms for 5, and lost its turn after 2 s. That was 91% of the slowest 1%. | Under load, a winner declines if its host keeps a quarter of its time. |

## Why a node measures its host

A signer's patience decides a turn whenever liars abstain, so it must rest on what no producer can cause.

| What could excuse a signer | Verdict |
|---|---|
| Being behind | A producer keeps blocks from it. |
| Being busy | A producer fills blocks, or streams junk and takes it back. |
| Checking slowly | A producer sends blocks of one transfer, which cost the most for each. |
| Pauses of over 50 ms, as before | Hosts take time in shorter slices than that. |
| **Being late with blocks, for no longer than its host has kept from it** | Chosen. |

The node naps for 10 to 30 ms at a time, and counts the naps from which it wakes over 3 ms late. Those count for nothing while it has had half of its cores, since it may then only be busy.

## What each change gains

**Arrears, with forgiving.** The two were measured together.

| Scene | Before: hand-offs; p99 | After |
|---|---|---|
| Small, 14,000 a second, 50 ms blocks; one run, not audited | 2; 3.42 s | **0;** 3.44 s |
| A quiet machine of 32 cores, 7 signers on 12 of them at 21,000 a second, 30% frozen, and a needed signer stopped for 19 ms in 20; three audited runs | 16, 7, 7; 18.7, 12.8, 12.4 s | **2, 1, 1;** 11.7, 6.4, 11.7 s |

In the second that signer can hardly carry the load, so waits stay long. The hand-offs that are left there were not traced. A wait that outgrows all that the host has kept in 8 s still ends a turn.

**The aftermath.** `bench/quick power --signers 7 --seconds 26`, on the other 20 cores, with all these changes or none. Hand-offs fell from 8, 4 and 3 to 1 in each run; a restart costs at least one, since a producer resigns a turn that it may have led. The longest waits were 34.4, 32.7 and 26.3 s before, and 26.8, 25.9 and 25.9 s after. **All six runs are void as figures of a wait,** since the load ran 0.2 to 4.2 s late. No small partition showed the complaints, so that part has only its tests. These runs came before the ceiling [required a backlog](bugs/bug-relays-1.md).

**Fewer, larger blocks: no change.** A queue already adds a sixth of its time to the interval, and the small network then made 5 to 7 blocks a second for 10. We tried more, at 100 ms and 12,000 a second, not audited. Each figure is one run's p99 in seconds.

| The needed signer is stopped for | A sixth | A third | A half, and up to 200 ms |
|---|---|---|---|
| 37 ms in 40 | 1.08, 1.48, 0.99 | 0.99, 2.02, 2.21 | 0.98, 1.01 |
| The same, in turns on one build | 3.31, 1.10, 1.32 | 1.59, 1.42, 1.60 | |
| 19 ms in 20, and keeps up | 0.79, 0.70 | | 0.74, 0.81 |

The first two runs of a half looked like a gain, but the machine's noise is larger than any difference. [The patch for a third](starved-nodes-and-turns.patch) is kept, for a quiet machine to judge.

**Declining** has only its tests. Its threshold is a guess from round trips at full size: their median was 7 ms over the least with 33% stolen, 2 to 3 ms with 15 to 18%, and under 1 ms on sound hosts.

## Hostile producers

`quillway simulate attack ARENA --quick --seconds 14 --plays 400`, with 100 ms blocks, bred from five saved attacks. The figure is the longest wait.

| The attacker has 30%, a gateway, and | Before | After |
|---|---|---|
| One producer that is not standing | 3.53 s | 3.53 s |
| One standing producer | 3.47 s | 3.57 s |
| Three standing producers, and every election | 9.16 s | 9.16 s |

The attack that gets 3.57 s gets the same from the old rules. [Earlier searches](hand-offs-that-breed.md#what-each-change-gains), with 50 ms blocks, found 2.8, 3.2 and 7.9 s. We did not trace the difference.

The simulator's hosts keep no time and its blocks are light, so those searches test forgiving and the elections, and little else. The rest is reasoned:

- With 30% of liars and an honest signer whose host keeps a share of its time, a producer that makes it late gains as much of 8 s. If the share is a third, gateways' probes allow 2.7 s on top. It already gained that much from a host that takes its time in pauses.
- After an outage, a producer that keeps its blocks busy can leave a new payment out [for as long as before](breaking-the-hand-offs.md#how-long-a-producer-can-censor). It needs an old transfer at that gateway, or more than the promised rate there within 8 s, so a restart of the gateways no longer ends that. At first it needed neither, [which was a bug](bugs/bug-relays-1.md). An old payment that is not owed can wait as much longer, where the producer had to fill its blocks to all the promises.

## Wrong guesses, and what was not built

- **We first had a starved winner decline only if a block had taken it over 250 ms.** In six acts at full size no producer's ever did. One on standby keeps up with a third of its cores stolen, and is slow only once it leads.
- **A shorter gap at an election.** It is 170 to 250 ms, for a limit of about 175. A winner that kept its open block could save the 20 to 60 ms of its first seal, for 1% of payments. Building on a block with no certificate needs signers that take such a proposal.
- **A starved producer that hands its turn on by itself.** By the time that it knows, the slow seals have spent the 30 s' room.
- **Sending queued transfers again in a turn.** A producer that drops them on purpose drops them again, and an honest one drops none until its pool is full.

## What is in the way

- In three of four calm acts at full size, 78 to 93% of the slowest 1% went through the busiest gateway, with no hand-off. In the one that we cut by the second, that gateway was slow before the seal and after the commit in the same seconds. The producer's part was the trip and half an interval.
- With 30% frozen an election costs its last two blocks a second round of votes, about 450 ms. The slowest signer lacks their bodies as the turn changes, and cannot lock on them.
- A producer that its host begins to starve in mid-tenure, or that is next in the ring, still costs a hand-off.
- After a partition the first blocks carry twice the load before it, and signers at full size check 90,000 to 120,000 a second. So a backlog of 10 s takes 4 to 6 s.
