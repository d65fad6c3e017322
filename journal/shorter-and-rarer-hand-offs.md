# Shorter and rarer hand-offs

**The problem.** With quick blocks, a silent producer cost 1.44 s and a throttling one 2.53 s. At full size the p99 of a calm network was set by false hand-offs, and with 30% frozen they came every 3 s and the network fell behind.

[The rules](../docs/protocol/turns.md#with-a-window-of-heights) say what was kept.

## How it was measured

*Simulated* figures are whole nodes in simulated time, with no pairings and so no audit: 10 equal signers, 3 producers and 5 gateways in five regions, 100 payments a second, 5 s of each fault. Each is one to three runs. A calm wait there is 480 ms at most. A frozen node's timers still run in simulated time, so a starved signer must be measured on real processes.

## Where a wait goes

The longest wait, in ms, from traces of single runs. A round trip to the farthest needed signer is 190 to 220 ms.

| Stage | Silent: before | after | Throttling: before | after | Floor |
|---|---|---|---|---|---|
| The transfer just misses a block, and the failure is noticed | 400 | 400 | 800 | 600 | 160, and what a lost packet costs |
| Readies make a mandate | 150 | 150 | 190 | 190 | Half to one round trip |
| A winner that is next in the ring is passed over | 0 or 150 | 0 | 0 or 170 | 0 | 0 |
| The successor gathers locks | 180 | 0 | 200 | 200 | 0 if heads have stopped, else one round trip |
| It fetches a locked block that it had dropped | 0 | 0 | 0 to 450 | 0 | 0 |
| It lingers for a backlog, at 15,000 a second | 210 | 0 | 250 | 0 | 0 |
| Three votes | 350 | 350 | 420 | 420 | 330 |

## What each change gains

| Change | By itself, simulated |
|---|---|
| Queueing is judged against the same producer's blocks | A calm network had been sealing every 73 ms, since a producer compared its own blocks with those that it had only followed. The calm p99 fell from 497 to 480 ms. |
| Signers leave out a failed winner's rung; work on blocks in flight outlasts a hand-off; a successor gets no credit for its predecessor's blocks | Together: silent 1,183 to 1,039 ms, deaf 1,703 to 1,327, throttling 2,191 to 1,807. |
| Signers rest, and report with their readies | Silent: 1,039 to 899 ms. |
| A closed link is a missing head | Killed: 947 to 787 ms. |
| A first block does not linger while the window has room | At 15,000 a second: silent 1,127 to 915 ms, throttling 1,967 to 1,663. |
| Empty blocks excuse nothing, and two gateways end a grace at the first lock | Throttling: 1,807 to 1,407 ms. **That gains nothing against a producer that puts one transfer in each block,** as the searches' adversary does. It is for one that is deaf or broken. |
| One gateway counts alone only at 1.3 s, which was already the bound on a censor | A lossy, deaf or starved gateway, and 1% of packets lost: one or two hand-offs each, to none. Lossy: 1,751 to 711 ms. |
| Probes of the quorum | Every signer's syncs take 300 ms: one hand-off to none. Half of the signers suddenly 500 ms farther: none. |
| A successor sends signers the certificates that they lack | An attack that left a needed signer ten blocks behind: 3.3 to 2.6 s. Bred further it had reached 4.1 s. |
| A winner must answer a probe | Not measured alone. A mute winner had cost what a silent producer does, at each election that it won. |
| An overload is recognised under a window | Not measured alone. The old rule never fired, since a gateway falls silent at each hand-off, and so no complaint lasted. |

**On real processes,** `bench/quick --seconds 12` at a6f058d4, on 32 quiet cores without IFMA. Each figure is one run, and only the two at 6,000 a second were audited. Both were clean.

| Row | Before, at 6,000 a second | At 6,000 | At 30,000 | Target |
|---|---|---|---|---|
| Killed: longest | 1,040 ms | | 1,006 | 1,100 |
| Silent: longest | 1,440 | 963 | 1,576, with a second hand-off | 1,100 |
| Throttling: longest | 2,530 | 1,671 | 4,911, with 7 hand-offs | 1,500 |
| 30% frozen: p99 | | | 743 | 1,500 |
| And one starved: p99 | 3,470, with 3 hand-offs | 1,375, with none, in an early draft | 3,711, with 2 | 3,000, with none |
| A frozen gateway: p99 | | | 2,079 | 1,500 |
| Every node restarted, as for an upgrade and its rollback, with 15 signers: p99 | | 655 | | 1,000 |

At 30,000 a second that machine has little to spare for a backlog. In the throttling run the load itself was 254 ms late, and the median wait 1.1 s. We take that for the cause of the misses there, but those runs were not traced.

**Simulated, all told.** No fault of one node in `bench/quick`'s list had a late second, and the highest p99 was 1,303 ms, with a frozen gateway. Full disks and a reorg were not played. The four scripted attacks had longest waits of 1,167 to 1,407 ms, a lost region 783 and the overlap 1,003.
With 2 s blocks, in two runs of 12 s each, the worst p99 was 2.4 s killed, 3.2 silent, 2.4 with 30% frozen, 2.5 with a region lost, 4.5 hostile, and 4.9 with a frozen gateway. Those are inside the second target's limits, at this small load.

## The searches, and what is in their way

Each had 1,000 plays at the quick pace, bred from the saved attacks and from those found against each draft. The worst are on the simulator's harshest network, where a calm wait is 0.85 s once liars withhold their votes.

| The attacker has 30%, a gateway, and | Before, 640 plays | After | After, with trips of 110 ms at most | Target |
|---|---|---|---|---|
| One producer that is not standing | 2.72 s | 2.77 s | 2.51 s | 2.5 s |
| One standing producer | 3.51 s | 3.28 s | 2.83 s | 2.5 s |
| Three standing producers, and every election | 7.83 s | 7.84 s | 7.42 s | 4 s |

So these changes gained nothing that a search can tell from luck. [A gateway that cannot lie](complaints-with-evidence.md#the-most-that-it-could-gain) gains nothing either.

**A hostile turn lasts as long as an honest successor may need.** Its predecessor can make that a round trip for the locks, another for a hidden locked block, and three votes: 1.25 s there. The readies add 0.25 s. Traces show 1.45 to 1.6 s for each hostile turn, 1.5 s to notice the first, and 0.9 to 1.1 s for the honest one. So a ring that tries one producer at a time cannot go below about 7 s with three hostile, and 4 s would need turns of 0.55 s.

We worked these through, and built none:

- **A deadline for each stage.** The attacker passes each at the last moment, so the sum is the same.
- **Signers relay heads, bodies and certificates, so that a producer answers only for spreading its block.** A turn would still need the gathering and one vote: about 1.2 s.
- **A ready that binds its signer,** so that the mandate proves which locks matter. Any needed signer's lost packet would then end a turn.
- **Passing over whoever has lately failed.** It delays the next attack, and does nothing for the first.

Turns of 0.6 s would need the relaying, evidence at every signer, and signers that finish a certified block with no producer, all together.

## What failed

- **The first rule for overloads let a hostile producer censor for 9.8 s.** It left the window full, an honest gateway complained of the successor's first blocks, and that counted as a lap. The search found it only with the promised rate set to 1, so that its blocks were heavy. Those complaints no longer count, and no overload excuses over 2.4 s. The same search then got 3.3 s.
- **A winner that announces itself** must first have seen the base block, which put elections off. Signers now ask it.
- **A slow signer measuring its own delays.** At full size the late signer was another in each step, and each had computed for only 20 ms. So it was not built.
- **Four times a probe's excess** was too little for a gateway that is near the slow signer.
- **A successor that stopped gathering after 300 ms** missed a slow quorum's lock, and resigned.

## What the repeats of two drills showed

- **Crawling disks had a p99 of 5.3 s in four runs of seven,** though no gateway held a payment for over 2.8 s. Gateways limit a busy client to what blocks take in 1.6 s, and counted the transfers that were being voted on. With votes of 2 s, that lowered the rate, and so the limit, again and again. The limit now allows for the last block's age. The figures at 30,000 a second above are from before that.
- **Two runs of eight had a hand-off as the disks slowed down.** Each signer woke from its first slow sync, and missed a head that was waiting in its queue. With both mended, 24 runs of 24 passed, and the worst p99 was 4.16 s.
- **A signer that thaws among busy ones took over 6 s in about one run of twelve,** against none of 12 before blocks kept their interval. It waited 1 s for a slow peer, and after each election fetched blocks whose chunks it had been sent. It now asks a second peer after half of the slack, and keeps the last turn's chunks. The second change alone left a worst run of 6.0 s in 24, and both 4.7 s. That is too few runs to show that it never misses.

## What it costs

A gateway that cannot reach every honest signer, while liars ignore its probes, waits 2.7 s longer before it complains. A producer that is late for only one gateway keeps the job until that wait is 1.3 s, where it had to slow the votes down to get as much. A winner that does not answer leaves the job with the producer before it, which need not be standing.

**Deleted:** the record of producers' lost links, with its wait of three slacks, and the least excuse for a successor. The pacemaker grew by about 300 lines. `credit.go`, `inherit.go` and most of `passover.go` must stay for as long as a window of one does.
