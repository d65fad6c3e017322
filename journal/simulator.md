# The simulator

The rules had been checked only in [a small model](three-steps.md#the-model), with no hand-off, anchors or switches, and nothing about liveness.
`internal/lab/sim` runs the real `tenure.Machine`, up to about twenty nodes in one goroutine, in a world drawn from a seed.

    quillway simulate --seeds 10000
    quillway simulate --from 42 --trace | grep -v '<-'
    go test ./internal/lab/sim -run Planted -planted -v -timeout 1h

## What is real, and what is not

Real: the rules, the record's encoding, `Tip.CheckLink` and the sortition. Frames go through the real codec only when a liar
corrupts them, and in the fuzz test. Models: signatures (64-bit hashes that add up), the guard (the real one costs a BLS
signature and a file), the disk, the network, catching up, an ideal judge of anchors, and the loop of `internal/node`.

Transfers are only times of submission: see [the adversary](searching-adversary.md), which also gave the calm a tighter bound. So it says nothing
about their contents, a halted node, a vote key replaced under the same node key, or sets of 200. It shows that
the rules ask for a save before each vote; that the real loop then waits for the fsync is for the drills to show. P2 is checked
only as "the signed chain grows and every node ends on it, through reorgs", not as depths and statuses.

Liars and signers that may forget (an old disk, an accepted loss) together hold under 40% of every set. A producer that has lost
its journal may contradict a proposal from before the loss, since nothing can tell it which turns it used, but none from after it.

## Calm

Every run ends with a calm: within 60 s, every honest node must be active and three blocks further on. The bound was chosen before
the first run. Lying producers go on lying, and so do lying signers unless the quorum needs them. In half the runs no base block
comes, since a new tenure would hide a hand-off that is stuck.

## 100,000 seeds

Seeds 1 to 100,000 on commit 2e03591: **none failed**. 253 s on 12 cores of a busy machine, 18 ms of CPU a seed; 603 million steps,
930,276 blocks, 85,308 switches, 81,071 wiped disks, 16,999 old ones, 35,644 crashes during a write and 738,348 forged messages.
The calm took 3.0 s at the median, 9.2 s at the 99th percentile, and 30.8 s at worst.

That worst seed, 76997, has three lying producers of four and a base block every second. It shows a weakness that costs only time:
a planned change leaves the clocks running, so an honest successor to a stalling liar can be called late 150 ms into its turn.

Earlier runs found two bugs in the rules, both about switches: see [bugs.md](bugs.md). Twice a check was itself wrong. A producer
can propose and succeed itself in one step, so the turn on its disk may be later than the proposal's (seed 1392); and the height
that a node aims for may be below its own tip (seeds 576 and 701).

## Planted bugs

Each is a patch to the source, applied with `go test -overlay`. Seeds are tried from 1, so the first that fails is also how many were
needed. On commit 2e03591:

| Bug | Seeds | Found as |
|---|---|---|
| Sign on sight | 3 | split |
| Sign on a pledge certificate | 3 | split |
| Locks ignored | 1,003 | split |
| A stale pledge certificate unlocks | 3,577 | split |
| A restart forgets the lock | 18 | a whole journal taken for lost |
| A wiped signer votes at once | 9 | active below a height where it had voted |
| A wiped signer sits out only through H | 44 | the same |
| A wiped signer answers nonces | 25 | it vouches for less than it has signed |
| A wiped signer counts itself | 2,206 | active below a height where it had voted |
| 40% lie | 14,160 | a node is told too low a height |
| A pledge is sent before it is saved | 1 | a vote that is not on disk |
| A vote is cast before its block is on disk | 1 | a block that is not on disk |
| Heads counted for weight | 2 | a certificate of 66% |
| A quorum is 69% | 3 | a certificate of 69% |
| A sum of votes is not checked | 123 | a false certificate |
| Evidence is not checked | 9 | an honest signer convicted |
| A node does not catch up to the answers | 18 | it aims below a signed height |
| A producer never proposes a pledged block again | 1 | no blocks in the calm |
| A signer that is catching up never signs | 20 | no blocks in the calm |
| A certificate is read by the wrong set (a real bug, put back) | 137 | a whole journal taken for lost |
| A signer votes below an anchor (a real bug, put back) | 1,387 | split |

These are single draws, and they move when the simulator changes: "40% lie" needed 3,990, then 442, then 14,160 in three versions.
Five of the bugs need over a thousand seeds, and three of those more than the 2,000 that CI runs. After a change to the rules, run many more.

Since tellers and the check of each pledge, all 21 are found again. The slowest are "a signer votes below an anchor" (6,489 seeds), "a wiped
signer counts itself" (5,393), the stale certificate (3,154) and "40% lie" (1,906). Ignored locks take 47.

## What made it sharper

- Each run draws a few kinds of fault and strikes with them often, and most faults wait in ambush for a vote, a write or a commit.
- Checks look for the first wrong step, such as an answer that vouches for too little, and not only for the fork that may follow.
- Bugs about locks need several failed turns at one height, each ending with the signers locked differently. A network that shows
  each step's votes to a random few was added for that, with partitions that liars straddle. The stale certificate went from
  11,448 seeds to 3,577; ignored locks did not move (1,002, then 1,030).
- With tellers, the stale certificate was not found in 30,000 seeds. Certificates had got a message of their own, which that network
  showed to everyone; but hiding it too gave no split in 10,000. The simulator now checks each pledge that goes against its signer's
  lock: a quorum must have been able to pledge that block since. That fails 10 of the first 10,000 seeds, six of them with three tellers
  or fewer. So it finds the wrong pledge, and no longer the split that could follow.
- "A wiped signer counts itself" survived 30,000 seeds three times. Neither a fault built for it (a signer is wiped and comes back among
  nodes that have fallen behind) nor a sharper check helped. The liars lied in their answers but gossiped their true tip, so the nodes
  that should have lagged caught up from them. Once they hid that too, and lied so more often, it took 2,206.
