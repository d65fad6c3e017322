# Starting on an old chain

**The problem.** A new node fetched every head and checked its certificate: ten seconds for each day of the chain's age, and 42
minutes at a year. [Coming back](coming-back.md) had turned down history proofs, because a history root is only the signers' word.

**Links.** An anchor that is older than about 20,000 blocks is judged by its head and one Merkle path to the last valid anchor. Its
certificate is still checked, in base order, by the set then in force, though many at once. Making a link reads old heads, so every
node makes each as its anchor becomes final, and keeps those that it was sent: a node that skipped can serve the next. Then the chain
jumps to the last such block, by way of every switch block, and fetches heads from there as before. Built in e7f52b8.

**A root that lies.** The objection was right. Someone with the present keys can sign a head whose parents leave the chain below a
final block, and whose history root holds the last anchor. Running nodes would dismiss it quietly, new ones would follow it, and with a
switch inside it they would never hear an honest anchor again. We weighed three answers, and built the last.

| Answer | Why not |
|---|---|
| Fall back to heads when anchors conflict | An outsider makes a conflict by repeating an old anchor, and the forger hides one behind his switch. |
| Judge by history roots alone | Nodes at the tip would need a proof for every anchor a moment ahead of them. |
| Valid if either parents or root say so; dismissed only when both deny it | |

Both kinds of node then reach one verdict, and the lie does no more than a real fork from the last anchor: running nodes halt. The price
is that a forger must show his link as well as his heads to be dismissed, and he could already withhold those. Writing the test showed
an older hole: a rival that a peer reported before it was anchored was dismissed without its heads being kept for later nodes.

**When to skip** is reckoned in base blocks, since nobody can be believed about the chain's length until the anchors are judged. If the
chain stood still meanwhile, the newest snapshot may lie below the last skipped anchor. The judge then goes back and fetches those heads,
but never further than two snapshots, or one false offer would cost a year of them.

**Measured** by `BenchmarkAge` ([raw](../bench/results/age.txt)): 200 signers, a switch each month, ten-minute base blocks with three bids and
two anchors, peers 70 ms away, next to no accounts. Node, peers and base node share two cores of a busy machine. The year is really there:
15.8 million headers and 52,560 base blocks. Each figure is one run.

| Age | From an empty disk, before | After | Of which the base chain | Heap kept | A restart |
|---|---|---|---|---|---|
| A day | 17, 17 s | 7.5, 8.4, 9.1 s | 0.1 s | 3 MiB | under 0.1 s |
| A week | 91, 102 s | 7.9, 8.4 s | 0.6 s | 4 MiB | under 0.1 s |
| A month | 300 s, on another day | 12, 12, 13 s | 2.3 s | 7 MiB | 0.1 s |
| A year | not run | 68, 77, 84 s | 25 to 34 s | 26 MiB | 0.7 s |

**It still grows,** by about a minute a year, because every base block is read and every anchor checked; nearly all of it is signatures.
With the 36 s that 40 million accounts took on a young chain, a year comes to 104 to 120 s. That is a sum and was not run as one. Each year
also adds 18 MiB of memory, and by their formats about 120 MB of links and 100 MB of base blocks. **On Bitcoin itself** a year of full blocks is
some 80 GB to read from one's own node, which would take far longer than all of this, and was not measured.

**An empty gateway** was timed by `BenchmarkGatewayAge` on the same chain: its real chain, judge, syncer, archive, index and HTTP server, with a bucket
70 ms away that trails the tip by seven base blocks. One run each, with four threads, on a machine whose load was over 200 on 32 cores.

| Age | Gives a balance | Is ready, with its archive checked | Heads; blocks fetched | Reads of the bucket | Heap kept |
|---|---|---|---|---|---|
| A day | 14 s | 15 s | 19,800; 2,240 | 25 | 4 MiB |
| A year | 89 s | 89 s | 19,800; 2,240 | 39 | 70 MiB |

So it walks no old heads and indexes nothing old. The 66 MiB are 2.4% of the 2.7 GiB that a gateway takes with 40 million accounts, and those accounts'
36 s bring the first balance to about 125 s. Both are sums. The blocks were empty, the bucket held only merged manifests, at their size for 5,000 a second,
and no signer was asked how far it is. **At that rate the 2,240 blocks hold 22 million transfers, 3.6 GB.** A gateway serves wallets while it fetches and
indexes them, but is not ready until it has, at any age. That was not measured, and may well take `/readyz` past 180 s.

**Heads were not dropped** until [later](old-heads.md). The switch blocks lie in the same files as the rest, the scrubber fetches again whatever is missing above the first
head, and a gateway with a gap needs heads from whoever has them. At [8 GB a year](../docs/operate/size.md#what-still-grows) that was left.

**The copy of the base chain** was to be made plainer, with its index in memory. That would be 5 MB more each year, where today's takes none,
and reading it was a tenth of the judge's time. It was left as it is.

## A node that slept

A node makes an anchor's link once that anchor is final. One that slept has a few anchors that were not yet final, and it can no longer make their links once it has skipped heads. A tester, reading the code, asked whether they are then lost.

They are made as the node wakes, since it judges every anchor before it fetches a snapshot. A crash at that moment could still leave them out. That stops nobody: the node keeps its old heads, and an empty node judges those anchors by the heads.
`TestANodeThatSleptAndTookTheShortcutCanStillStartTheNext` plays both cases, with the sleeper as the empty node's only peer.
