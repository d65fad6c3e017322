# Catching up

**The problem.** A signer with an empty disk must be back at the tip in two minutes, with 1.9 GB of accounts, from
peers that may lie or hang and that are themselves voting. A hand-off may be waiting for one block.

**One way of asking.** Heads, blocks, pieces and repairs all go through one routine. It asks the peer that looks
quickest, asks another as soon as that one fails or is overdue, and takes the first answer that checks. Peers that
lied, hung or lacked go to the back of the queue, never off it: dropping the link to a lying signer would drop its
votes too, and a peer that lacked a block a moment ago may be the only one to have it now. The first version asked
each peer only once, so a single hung peer kept the others from being asked again until its call timed out, some
15 s for a full block. So those that lacked it are asked again. The waits and the choice of peers were [later replaced](fetching.md), since a producer could set them.

**Heads first.** The first version began to fetch blocks as soon as one anchor was valid. But a snapshot above the
anchors judged so far is not admitted, so a new node could start on 512 full blocks that it was about to skip. It
now judges every anchor first. One answer carries up to 2,048 heads, which settle all the anchors among them.

**Replay or snapshot.** A snapshot is taken if the blocks that it skips hold more than 200,000 transfers and 6,000
for each piece, counting a block as 1,000. These are estimates, and were not tuned.

**Serving** has two desks of two slots each: 256 MiB/s for what is near the tip, and 64 MiB/s for history and
snapshots. A peer has at most two requests in a desk's queue.

**Measured** over TLS on loopback and a real disk, from four servers in one process; then with four more peers, of
which two hang, one sends nonsense and one alters every answer. One run each, on 32 cores shared with other work
(load average 21 to 61).

| | Honest peers | Half hostile |
|---|---|---|
| `BenchmarkReplay`: 100 blocks of 10,000 transfers from one sender, every signature checked | 1.8 s | 2.3 s |
| `BenchmarkSnapshot`: 40 million accounts fetched, checked, synced and loaded | 8.3 s | 8.6 s |

Four servers at 64 MiB/s need 7 s for the snapshot, so the serving limit sets that figure. [Coming back](coming-back.md) has
real processes, and a wide-area network.
