# The ring, and testing a gateway's word

## The problem

[Searches](searching-adversary.md) made wallets wait 14 s with one hostile standing producer, 26 s after a partition, and 90 s with three. Three rules caused that:

- An election outranked every hand-off, and reshuffled the order. So an election that liars held back was a free turn.
- The slack doubled to 16 s, and stayed there for a minute.
- The limit on one gateway's word guessed who lied, and could silence the victim.

## The designs

| Design | What it is |
|---|---|
| Before (fc76d41b) | The suspect, the lone word, and their exceptions. |
| The fallback (800953ae) | The same, with no limit on a lone word and a grace of 2.5 s. Two lines. |
| The plain ring (37f8f7ad) | Turns are ordered by the number of hand-offs first. Hand-offs go round the standing producers. Any complaint ends a rung after its grace. |
| **Kept** (b5d4aa78, mended in dbd0e498) | The ring, with the rules below. |

[The protocol's page](../docs/protocol/turns.md) states the kept rules. Each answers a fault of the plain ring:

| In the plain ring | Rule | What it gains by itself |
|---|---|---|
| The new order applies to old turns, so a lock that was saved at attempt 5 outranks a later election's. | A rung is an attempt with its top bit set. Every turn of version 1 is on rung 0, where the order is the old one. | One order for all versions, with no need to know which is in force. The old rules that remain are two branches, in `Settings.HandOff` and `Resume`. |
| One gateway that lies or is overloaded causes a hand-off at every block. | One that has complained of every standing producer is not heeded alone. | One lap, and then none for ten minutes. |
| It still takes the winner's tenure. | A winner that lost on one word returns, with a grace. | A lying gateway took 9 s of a 200 s tenure in searches, against 198 s. |
| An overloaded network hands off at every block. | Once several gateways have complained of everybody, the job moves once in 16 s. | Tested, and not measured by itself. |
| A lying gateway brings its accomplice back in every lap. | One word does not pass the job to a producer that has lately failed. | The rest of the tenure in `stalling-producer`: a p99 of 1.9 s, against 4.2 s and a target of 4 s. |
| No election clears a cause, so single signers' causes would add up over days. | A winner's first block clears those of earlier turns. | By reasoning. |
| A producer that dies just before its block is due is noticed after 1 s. | Once a proposal should have come, two missed heartbeats are silence. | In 100 simulated failures, the longest wait at the 80th percentile fell from 3.50 to 3.18 s. The worst, 4.06 s, did not move. |

## Searches

The longest wait, in seconds of simulated time. Liars have 30% of the weight and a listed gateway. Each search bred from all the attacks that had been saved against any design.

| The attacker has | Before | Fallback | Plain ring | Kept |
|---|---|---|---|---|
| Outsiders that win every election | 7.5 | 7.3 | 6.7 | 7.4 |
| One standing producer of four, in one tenure | 8.6 | 7.4 | 9.2 | 9.4 |
| One of two, across elections | 14.0 | 10.9 | 9.6 | 9.7 |
| The same, begun at 15 s, when gateways may complain at once | 12.0 | 10.3 | 8.8 | 9.8 |
| Outsiders, and one of four | 11.6 | 9.5 | 9.4 | 10.3 |
| Outsiders, and three of four | 89.9 | 25.3 | 16.1 | 16.9 |
| The same, with base blocks 6 s apart | 34.2 | 28.3 | 16.2 | 16.98 |
| The same, begun at 15 s | 34.0 | 27.8 | 15.8 | 17.03 |
| One producer, after a partition | 26.1 | 18.2 | 13.4 | 13.6 |
| Seconds that a lying gateway takes from winners: of 100, with base blocks 20 s apart | 96 | 74 | 75 | 60 |
| And of one tenure of 200 | 198 | 198 | 200 | 9 |

The first three designs had 300 to 3,000 plays a row. The kept one had several times that, over its drafts, and it alone met an adversary that starves one gateway, whose wallets move after 4 s.
One standing producer of four, begun at 15 s, got 9.9 s from it. No figure is a bound.

## Whole nodes

`bench/turns` runs 4 signers, 4 standing producers and 4 gateways at 30,000 transfers a second, for 40 s. The four designs ran side by side, on 8 cores each of one quiet machine, **once**. Every audit was clean.
Each cell has the p99 in seconds, the hand-offs, and the share of blocks that winners made. That share is 0.65 when nothing is wrong, since a new network begins with a hand-off, and the plain ring's API could not show it.

| Scene | Before | Fallback | Plain ring | Kept, at b5d4aa78 |
|---|---|---|---|---|
| Calm | 2.20, 0, 0.65 | 2.24, 0, 0.65 | 2.20, 0 | 2.23, 0, 0.65 |
| A gateway is 300 ms away | 2.43, 0, 0.65 | 2.43, 0, 0.65 | 2.50, 0 | 2.41, 0, 0.65 |
| A gateway has a third of a core | 10.7, 2, 0.35 | 8.2, 0, 0.65 | 8.7, 0 | 9.2, 0, 0.65 |
| A gateway lies | 2.26, 7, 0.05 | 2.40, 25, 0.08 | 2.44, 25 | 2.27, 5, 0.62 |
| A silent producer, twice | 3.59, 2 | 4.23, 4 | 4.68, 5 | **5.10**, 5 |
| A producer makes empty blocks, with 30% and a gateway | 16.3, 17 | 13.8, 16 | 9.5, 19 | **30.3**, 20 |

In the last row wallets' retries filled all 8 cores, under every design. The kept rules did worst in the last two rows, for a cause that no search could see, since a simulated block holds any backlog.
**A successor's first block took 24,000 to 70,000 transfers, of about 100,000 that waited.** So gateways complained of each honest producer in turn, and the job came back to the failed one within 5 s.
That probably also counted as an overload, which gives even a hostile producer 16 s. dbd0e498 made three changes:

- For 8 s after a failure, complaints do not pass the job back to the producer that failed, and several gateways' complaints accuse nobody.
- A producer that loses its turn to a backlog which it inherited has not failed.
- An overload is no excuse for blocks that are nearly empty.

The first draft of that let searches mark the honest producer as failed, for waits of up to 17 s with one hostile producer: by a complaint from before its block, by a backlog that it inherited as a winner, and by its resignation at a start. Those attacks are saved too.

The two scenes were then run again, with clean audits. The hostile one now had 16 cores for each design, so it does not show whether dbd0e498 cures the 30 s on full cores.

| Scene | Before | Fallback | Plain ring | Kept, with dbd0e498 |
|---|---|---|---|---|
| Empty blocks, on 16 cores | 4.80, 10, 0.09; 4.28, 9, 0.05 | 4.49, 19, 0.08 | 4.44, 21 | 4.87, 7, 0.50; 4.30, 7, 0.18 |
| A silent producer, twice, on 8 | 6.36, 8; 3.97, 3 | 12.7, 17; 4.08, 5 | 5.17, 5; 4.02, 4 | 5.47, 5; 4.18, 6 |

So at peak the kept rules wait about as long as those before, and winners keep more. **No design kept a silent producer within 1 s of calm:** the kept one added 2.0 and 3.2 s, and the rules before 1.4 to 4.2 s.

## What failed

The test of a gateway's word is only as good as its accusations. Searches found three ways to make an honest gateway accuse the honest producer, and then starved it for the whole run. Each attack is saved.

- **Blame by height** (`blames-the-last-block.json`). A complaint names the last block that the gateway saw. When the next producer stalls, that is the honest one's. A complaint now accuses a block's producer only for a second after the block, or while it still leads.
- **A moment's complaint** (`brief-complaint.json`). With trips of 150 ms, an honest gateway's wait can pass 3.5 s just before an honest block. Only a complaint that lasts half a second accuses. To ignore brief ones outright would add that to every attack, so they are ignored only after a lap of them.
- **An outage in the honest producer's turn** (`accused-in-an-outage.json`). Complaints accuse only while blocks come on time.

We also weighed these on paper, and built none:

- **Two gateways for every complaint.** It ends all slander, but adds the 4 s after which wallets move to every attack, which misses both 10 and 17 s.
- **A grace for every standing winner.** Three hostile producers would get a fourth grace, about 19 s in all. Only a rung's first winner has one, since a backlog that it inherits has used up a place in the ring.
- **A hand-off that names a base block.** One rung would have several hand-offs, and liars could hold one back to restart the honest producer's turn.

## What is left

- **8 s is missed** with a hostile standing producer, which can win an election and be next in the ring too. Three of them have a grace each.
- **At peak, a hand-off is often followed by more,** because the first block cannot hold the backlog. The cure is a larger first block, or a second one at once. Neither was tried.
- **An attack on one gateway recurs.** A producer that starves a single gateway has not failed for all to see, so its lying gateway brings it back: 9.0 s in every lap, in searches. The rules before allowed one such strike in a minute. The doctor names both.
- **A gateway that is not heeded can be starved,** as after its links to the producers were cut while blocks went on. Its wallets then wait 4 s more, until they move. With no other gateway they wait for up to ten minutes. An overload of the whole network leads there too. On a very busy machine, the drill `overload` had ten hand-offs among honest producers in its largest flood. A minute later a hostile producer starved the flooded gateway, and still had the job after 210 s. That gateway's wallets waited up to 6.2 s, and the other's 1.8 s. [That wait is now a minute](bugs/bug-72e50e95-unheeded-gateway.md).
- **An overloaded gateway costs one lap in each minute,** in which the winner is out for some seconds.
- **After a real overload a hostile producer can keep the job for 16 s,** while gateways go on complaining.
- **Under rule version 1** the new program no longer passes bidders over, and held elections still restart the order.
