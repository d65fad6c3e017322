# Four redesigns, tried together

**The problem.** [The ring](ring.md), [the pace and the shared syncs](quick-blocks.md), replies that yield to blocks, and signers' patience with their own disks were each tested by their authors, and one at a time.
A tester who wrote none of them read them for safety, and then mixed the lab's faults and liars.

## By reading

| Asked | Found |
|---|---|
| Is everything on disk before a vote or a confirmation? | Yes. Each pair of writes is awaited. A guard that is ahead of its journal is bound to a block that a quorum locked, and a mark that is ahead of its head is lowered. |
| Can the switch to version 2 invert a saved lock? | No. One order covers both versions, and all votes at a height are of one epoch. |
| Can a change of pace make a window untrue? | Not a read's or a restored wallet's. They go by elapsed time, and an interval and a slack are 15 s at most. A `valid_until` does stretch, as the proposal says. |

## On real processes

`TestFaultsTogetherKeepThePromises` has 11 signers, 3 producers and 3 gateways, at 1,000 transfers a second. Liars hold 30% unless the table says otherwise.

    QUILLWAY_SEEDS=1-3 go test ./internal/lab/drill -v -parallel 2 -timeout 1h -run FaultsTogether

| Script | What comes together | Runs |
|---|---|---|
| `power-losses` | 100 ms blocks, slowed syncs, and twelve power losses of 40 to 100% of the weight, half of them beside an equivocator and lying signers | 6 |
| `rough-switch` | The switch to version 2, a silent and an equivocating producer, lying signers, a partition and two reorgs | 17 |
| `hostile-pace` | Five changes, to intervals of 50 ms to 5 s and slacks of 400 ms to 10 s, each with a hostile producer and liars | 6 |
| `liars-and-a-wipe` | Five kinds of mute and fetching signers, four kinds of bad stripes, and a wiped signer | 4 |
| `thin-links` | The like on 12 or 20 Mbit/s, with 15% lying, so that the chain goes on | 4 |
| `slow-and-hostile` | Syncs of up to 1 s at 40% of the weight, mute liars, a hostile producer and a power loss | 3 |

Every audit was clean, and all 2.1 million transfers were confirmed. The machine was badly overloaded, so the waits say little.
Twice a wiped signer took long to catch up, 17 and 28 s, and in simulated time the same scripts and seeds took 4 and 8 s. Once three blocks took 22 s after the switch, which was not traced.

## What broke

**Under a slack of less than about 1 s, a producer did not find its block stuck.** That took a fixed second, and the turn ended first. So it did not narrow its blocks, become cautious of false reports, or lift its ration,
until failed turns had stretched the slack. It now takes half of the slack, if that is less. `TestUnderAnySlackAProducerFindsItsBlockStuckBeforeItsTurnEnds` failed before.
On links of 5 Mbit/s with a slack of 400 ms, eight blocks after an outage took 55 s and ended on rung 24. They now take 45 s and end on rung 14. That is one run each, in simulated time.

**The simulator's gateway gave an old answer.** Seeds from 3,000,000,000,000 now give each epoch its own pace, and one of 14,497 failed. A retired key, which was a whole set, vouched for a gateway that lacked its last blocks.
The model had left the anchors out on purpose. A real gateway heeds them, and this one had read the switch's anchor 6 s before. So the model now heeds them too, but only once keys of its tip's set have retired.

## Not tried

Overload under a short slack: the producer's lead of 800 ms and a signer's 750 ms before it fetches a block are still fixed, and are longer than the least slack.
Nor did these runs have more than 11 signers, real distance, Bitcoin, an older release among the nodes, or liars who falsify the uplink's probes, which the lab lacks.
