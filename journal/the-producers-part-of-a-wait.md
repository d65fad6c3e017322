# The producer's part of a wait

**The problem.** A gateway complained of a transfer's whole wait. With 50 ms blocks and a slack of 1 s the limit was 800 ms, and the votes alone take 350 to 450 ms of that. So a slow quorum cost one honest producer after another its turn. A silent producer was noticed only once its last block had been signed. And a search made wallets wait for as long as it played.

[The rules](../docs/protocol/turns.md#with-a-window-of-heights) say what was kept. [Complaints that carry their evidence](complaints-with-evidence.md) were built beside them.

## How it was measured

- **Whole nodes in simulated time:** 10 signers, 3 producers and 5 gateways in five regions, 200 payments a second, 6 s of each fault, one run. Most runs had plain arithmetic in place of BLS, to be quicker, and so had no audit.
- **Real processes:** 4 signers in regions at 300 a second, with the same arithmetic, on 4 cores of a busy machine. One run each.
- **Searches:** `quillway simulate attack ARENA --quick --start 8`, with 500 to 1,000 plays bred from saved attacks. The worst were nearly all on the simulator's harshest network, with trips of up to 150 ms, where a calm wait is 0.85 s once liars withhold their votes. That is twice the wait in five regions. So few plays give no bound.

Nothing here was measured at 30,000 a second. `bench/quick killed silent 'hostile-*' frozen-and-starved` does that.

## What each change gains

| Change | By itself |
|---|---|
| A missing head is the heartbeat | A silent producer: the longest wait fell from 1,215 to 923 ms. A killed one stayed at 770 to 850. |
| A node leaves its own pauses out | With 25% frozen and one more signer stopped for 450 ms in every 550, a run had no hand-off, and a p99 of 4.8 s. The old rules were not run on that scene. |
| Blocks are spread over the votes' time, and a pause does not time a stream out | The same scene: 4.8 to 1.5 s. The two were measured together, and the producer's region was not fixed. |
| A gateway takes the votes off a wait, and a node allows for its distance | 40% of the weight 300 ms slower: 2,367 to 1,999 ms. Both had two hand-offs. |
| One call brings a branch's heads, and the successor waits for it | The attack that had no end: 8 s, its whole run, to 2.65 s. |
| Two heights are kept for a successor; it has its whole grace; nobody is passed over on a word; a complaint counts at any height | Each ended one attack that a search had just found, of 4 to 5.3 s with one hostile producer. They were not measured apart. |
| All that waits shares a slow sync, spacing may reach half of the slack, and a mark's patience allows for the window | Every signer's syncs take 3 s, with a window of 5: a p99 of 56 s with four hand-offs, against 30 to 51 s with at most one. |
| A producer that is far behind is passed over | Tested, and not measured. |

The last searches had the same seed, saved attacks and 640 plays for each design. The figure is the longest wait, and "no end" is a wait as long as the run.

| The attacker has 30%, a gateway, and | Before | Kept | Target |
|---|---|---|---|
| One producer that is not standing | No end (6 s) | 2.77 s | 2.5 s |
| One standing producer | No end (6 s) | 3.24 s | 2.5 s |
| Three standing producers, and every election | No end (10 s) | 8.85 s | 4 s |

An earlier search of 1,000 plays got 4.1 s from one standing producer, just before the last of its attack's causes was mended.

## What failed

- **Waiting 150 ms for signers' locks,** which is `Gather` at this slack, is less than a round trip. With liars abstaining, a successor missed the farthest signer's lock and resigned. A throttling producer then cost 2.2 s.
- **Walking a branch one head at a time.** A hostile producer left 16 locked blocks that its successor had no certificate for. That took 16 round trips, so the successor proposed without them, and resigned, in every lap.
- **Passing over whoever is 8 s behind.** With 2 s blocks that is five blocks, which any producer is after a partition, and the next in the ring may be hostile. It is now 64 blocks.
- **Resigning at once,** in place of at the next heartbeat. A new network then ran through its ring before any producer had caught up.
- **Passing over on a gateway's word, with a window.** A liar and one honest complaint marked the only honest producer as failed, and it was then passed over in every lap: 5.3 s. Allowing that only once still gave 4.8 s.
- **Taking a pause off the time since a deadline,** and not since the start. A signer that woke just after the deadline blamed the producer at once.

We weighed these, and built none:

- **A ready that carries the signer's lock, so that the successor need not gather.** It would save up to a round trip. But a signer goes on voting after its ready, so a hostile producer can give it a later lock, and the honest successor then loses its turn. Signers would have to stop pledging for a while after each ready, which makes every lost packet cost that long. The successor skips the wait only if a quorum reports that nothing is in flight.
- **Judging by the stream, before a block is signed.** That is 300 ms sooner. But only a signed block tells a gateway that a rival took a transfer's place, so any wallet could have an honest producer blamed.
- **Passing over whoever has lately timed out, whatever the signer's last cause.** It adds a hostile turn whenever the honest producer has been restarted.
- **Probing the round trip when votes are slow.** It would see a new distance at once, for a message between every pair of signers at the worst moment.

## What is left

- **Three hostile producers miss 4 s by far, and one misses 2.5 s.** A hostile turn can do all that an honest one does until the last vote, so it lasts as long as an honest successor may need: 1.25 s, and 0.25 s for the hand-off. The searches' traces show 1.4 to 1.5 s for each. A winner and three standing producers make about 6 s, before the honest one's 1 s. Only a shorter slack lowers that.
- **The rest of the 8.85 s is an honest successor that lost its turn.** In the trace that we read, the hostile producers had left one needed signer a window behind. The simulator catches a node up more slowly than real nodes do.
- **A liar can report a lock on a block that does not exist,** and so cost each successor 375 ms. The searches have no such move.
- **A new distance takes seconds to be known,** since a link's round trip is the least of eight samples. One packet in a hundred lost also cost one hand-off in 6 s, before and after.
- **Overload was not run.** Owed transfers go first, and blocks are spaced out, but a network that cannot carry its promises will still try each producer.

## What was deleted

`owndisk.go` became `owndelay.go`. With a window, `inherit.go`, the complaints that wait for a tip, and passing over on a word are no longer used: `overdue.go` does the first's work in ten lines. They remain for a window of one, where nothing else changed but a node's own delays.
