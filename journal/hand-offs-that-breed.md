# Hand-offs that breed

**The problem.** [With 200 signers](where-the-time-goes.md#what-is-in-the-way), one slow producer cost a lap of hand-offs, a partition about 20, and the surge about 40.
[The rules](../docs/protocol/turns.md#with-a-window-of-heights) say what was kept.

## Five causes

1. **A successor was replaced as its first block was about to be signed.** Gateways held it to the shorter limit, 550 ms, which a gathering of locks and one large block use up. Two such complaints ended its grace at its first lock.
2. **The rule for overloads could hardly fire.** It counted only complaints from 750 ms after a turn's first block, and turns ended sooner. A starved producer that made no block kept the lap from ever being complete. And the excuse for an old backlog ended after 4 s, however fast that was shrinking.
3. **A successor's links were cold.** In a trace from 50 machines, a healthy producer's first heads took 65 ms and their bodies over 600. Those came in batches a round trip apart: TCP's slow start, on links that had never carried a parcel. Nodes gave up and fetched each block whole from the producer, which took 1.7 s and cost it the turn. [We had measured that slow start](stripes-over-tcp.md), and judged it harmless with 2 s blocks. No run on one machine can show it.
4. **A starved producer won its share of elections,** and took the ring's turns while it was 2 s behind the chain.
5. **A producer that won while it was down** was elected as it came back, and passed over in the same moment.

The first two came from reading the rules beside the gaps of that run, and the others from traces of 30 signers on 50 machines.

## What each change gains

Each figure is one run, unless it says otherwise. The builder's window and the pool changed in the same hours, so few figures are of one change alone.

| Change | It deleted | Measured |
|---|---|---|
| A gateway holds a successor to a falling ceiling, and counts the lap itself | The signers' rule for overloads under a window, and the early end of a grace for blocks that carry something | By itself, with 7 signers of which one had 6 Mbit/s, in a surge to 6,000 a second: 4 hand-offs to none, and the p99 from 7.8 to 5.5 s. After a partition: 3 hand-offs to 4, and 15.0 to 14.0 s. |
| Producers on standby pad their links | Nothing | On 50 machines, the bodies of a successor's first blocks came in 100 to 120 ms, against over 600. |
| A slow producer declines elections | Nothing | On 50 machines, the producer with 60% of its cores stolen declined, and no healthy one did in calm. But pauses alone missed it for some seconds, so lagging the chain now counts too. That part, and the resignation, have only their tests. |
| Signers wait for a winner that is far behind | Nothing | Only its test. The case had cost a gap of 1.45 s. |

**All told, with 30 signers on 50 machines at 30,000 a second:** the surge had no hand-off and a p99 of 1.4 s, and with 30% frozen there was none and 1.0 s. A partition of 10 s was followed by 2 to 5, and its backlog had gone 5 to 7 s after it healed. Four calm acts, on three builds, had p99s of 2.37, 0.59, 0.72 and 0.91 s. The first was the trace of cause 3. No run of that size was made before the changes.

**One machine could not tell.** `bench/quick surge` fills its 32 cores, and the load itself ran 6 to 18 s late. With the ceiling and declining it had p99s of 29, 12 and 23 s and 2, 4 and 6 hand-offs; without, 37, 17 and 29 s and 5, 6 and 2.

**Fresh searches** of 900 plays each, from the same saved attacks:

| The attacker has 30%, a gateway, and | Before | After |
|---|---|---|
| One producer that is not standing | 2.79 s | 2.80 s |
| One standing producer | 3.18 s | 3.13 s |
| Three standing producers, and every election | 7.76 s | 7.88 s |

Earlier searches had found 2.77, 3.28 and 7.84 s. The ceiling is the limit that a hostile producer already had, by slowing the votes down. Still, the attack that reaches 7.88 s got 7.41 s from the old rules.

## What we did not build

- **Handing a turn over after complaints,** as an election's is. The successor would take the old producer's word for its last block. A hostile one could show signers a later block, and so cost the only honest producer its turn, which is a whole lap more. If the successor waits for signers' reports instead, nothing is gained. With smaller first blocks such a hand-off left only 241 ms between two seals, which is no more than an election does.
- **Excusing a producer that serves a gateway as fast as before,** with no lap. A hostile one can raise the gateway's load itself, and so buy the longer wait at once.
- **Signers leaving a starved producer out of the ring.** They would have to agree on it, and liars can make an honest producer seem to have failed.
- **Declining by the age of the tip's date.** The acting producer chooses the dates, and could make every winner decline.

## What failed

- **Simulated time with thin links,** as a cheap stand-in for processor time. Twenty blocks a second cost 3 s of pairings for each second, and no run ended in time.
- **Real processes with 8 Mbit/s for every signer** collapse under old and new rules alike, with 11 to 18 hand-offs. Votes and heads queue behind parcels, so turns end as `stuck` or `silent`. Quick blocks need the 100 Mbit/s that the manual asks for.
- **Stopping one producer on a duty cycle, on six cores** that two networks shared. Every producer was paused there, so all of them declined.

## What is left

- A producer that drained a partition's backlog at 80,000 to 190,000 a second still lost its turn once or twice, at about 1 s each. We did not trace which gateway's ceiling it passed.
- A hostile successor can now keep a long outage's waits up for longer, if it fills its blocks: 18 s for waits of 10 s, where it had 4 s. It cannot make them longer.
- If every producer is starved, all decline, and the acting one keeps the job until it fails.
- A starved producer that does not lag still takes the ring's turns.
