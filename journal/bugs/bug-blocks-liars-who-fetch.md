# Liars who fetch blocks fill heavy signers' uplinks

**Found by** a tester who wrote none of the code, while checking three suspicions about [stripes](../stripes.md). The first was a bug, and is [fixed](#the-fix). All figures are from whole nodes in simulated time, in five regions, with one run each unless a range is given.
A simulated uplink is shared evenly between its connections, 16 KB at a time. That is coarser than TCP, so it overstates delays on the thinnest links.

## How it showed

Seven signers held 70% of the weight, and the rest were mute. At each proposal, each of those also fetched the last block eight times from every heavy signer (`mute_signers tactic=leech`).
A tight link has about half as much again as stripes need, which is what the manual advises. Each attack lasted 16 s, in which eight blocks are due.

| Liars | Transfers a second | Links, in Mbit/s | Hand-offs | Longest gap | The same when they are only mute |
|---|---|---|---|---|---|
| 30 | 5,000 | 60, tight | 3 | 10.3 s | 0, and 2.3 s |
| 15 | 2,000 | 16, tight | 3 | 6.0 s | not run |
| 7 | 1,000 | 6, tight | 3 | 5.4 to 11.5 s, in 20 runs | 0, and 2.8 s |
| 7, who fetch from the producer too | 5,000 | 30, tight | 0 | 2.6 s | not run |
| 26 | 1,000 | 100 | 0 | 2.3 s | 0, and 2.2 s |

The third row is `TestLiarsWhoFetchFromHeavySignersDoNotHoldBlocksUp`. In the last row, with over ten times the uplink that stripes need, the wallets' p99 rose from 2.51 s to 2.72 s.
Two networks with links of 5 Mbit/s or less, and producers on 12, were still handing off four minutes after the liars had stopped. That had [a cause of its own](bug-blocks-thinnest-links.md).
We did not run 137 liars: a simulation of only 80 signers had taken 6 GB when we stopped it.

## The cause

We read this from the code. A signer serves recent blocks at up to 256 MiB a second, whatever its uplink. Each caller has a connection of its own, so the liars' replies compete as equals with parcels and votes.
A signer whose parcels are late fetches the block too, and a late block makes the next one larger.

## The fix

We weighed three small fixes, and built none of them:

- **The producer's ration, at signers.** Liars would use it up. A node that a hostile producer left out could then fetch from nobody.
- **Only a few replies on the wire at once.** Liars who read slowly would hold every place.
- **A fixed ration for each caller.** No node is told its bandwidth, so a ration that is safe on a thin link would waste a fast one.

So the mesh shapes its own traffic (`internal/peer/uplink.go`), below every kind of call. It estimates the uplink's rate, counts frames against that without delaying them, and lets replies out in slices of 4 ms in what is left.
Callers share that by weight. The estimate comes from probes that travel behind the frames, to nine signers drawn by weight, of whom the majority decides. A caller that gives up now says so, and its reply is dropped.

| Step | What it showed |
|---|---|
| Stop replies until the late probes are through | Still 1 and 3 hand-offs, on 6 and 16 Mbit/s. An uplink that is shared between connections lets a probe pass the backlog. |
| Stop them until a fresh round is timely | No hand-off. But beside bursts of frames a lone caller got 44% of what was left. |
| Probe only when the uplink is thought to be empty | 99%, but nothing at all after a jump in frames, since no slice was ever due. |
| Yield for at most 300 ms, and then probe | 99% in all six cases. Sixty callers held a frame for 2.2 s, since the estimate doubled twice before a probe could tell. |
| Rise by an eighth at most, after a fall | 0.8 s. The third row above still failed in 2 runs of 5: the first round, at 2 MiB a second, tipped the network over. |
| Start at 512 KiB a second, and cut harder after a stop that did not help | 0.6 s, of which 0.3 s is the frame's own time. The third row had no hand-off in 10 runs, and gaps of 2.3 to 2.7 s. |

The first and last rows of the first table ran once, after the first step: no hand-off, and gaps of 2.5 and 2.2 s. The second had 3.0 s after the second step.

**What it costs.** A node that has never served starts slowly: from 512 KiB a second, or from what its frames take, it needs 14 round trips to reach 1 Gbit/s. Signers that are short of processor time echo late, as if a link were full.
Callers then get an eighth of what frames take, and no more.

**What it does not cover.** Frames that a peer can draw, such as parcels that are sent again and chunks for a gateway's subscribers, keep their own bounds and count as frames. A caller that stops reading can save up what its connection buffers.
No real link with a limit has carried this.

## Short answers did the same harm

A member may send 1,000 queries a second, and each drew a signed answer on the votes' lane, which is not paced. We played the third row of the first table with queries in place of fetches:
3 blocks, 3 hand-offs and a gap of 7.9 s. A status and a gateway's question draw replies in the same way.

Now each peer can draw 8 replies of each kind a second, and a gateway 125 answers to its questions (`internal/allowance`). The rest are dropped, since honest askers repeat themselves.
In three runs the same attack cost no hand-off, and gaps of 2.4 to 2.7 s. The test is `TestAPeerThatKeepsAskingDrawsFewRepliesAndIsStillAnswered`.
The bound is for each peer, so 256 strangers can still draw 256 times that, within their share of the processor. We did not play that.

## Lifting the producer's ration did no harm

The ration is lifted while the producer's block has been unsigned for a second. With `tactic=ambush`, the liars also fetch from the producer at that moment. Signers had 1 Gbit/s, and the producer's link was cut down to stand for many more liars.
On such links the liars could not stall a block by themselves, so we also slowed the syncs of one heavy signer.

| Liars | Transfers a second | Producer's Mbit/s | Each sync | Replies queued | Longest gap | The gap when they are only mute |
|---|---|---|---|---|---|---|
| 7 | 1,000 | 13 | at once | 12 MB, within the ration | 2.2 s | not run |
| 7 | 1,000 | 13 | 180 ms | 120 MB | 2.7 s | 2.8 s |
| 15 | 2,000 | 17 | 150 ms | 235 MB | 2.7 s | 2.8 s |

There was no hand-off. We think that is because stripes go out on more connections than there are liars, and so keep over half of the uplink. They needed a third at most; a producer with less to spare is untried.
Once a signer took two syncs fewer, 150 ms no longer always lifted the ration, so the test now has 225 ms.
The test is `TestLiarsWhoFetchWhileTheRationIsLiftedCostTheProducerNoTurn`.

## A gateway with no feeder follows in time

Six unlisted gateways took every place at the only listed one, on links of 100 Mbit/s. A seventh fetched each block, and had the slowest of five 0.5 to 0.7 s after its seal at 30 transfers a second, and 1.0 s at 5,000.
One of the six had it after 0.3 s at both rates. The six only held their places, and did not also fetch. The test is `TestAGatewayThatFindsNoFeederStillFollowsInTime`.

## Votes waited behind the next block

The third row of the first table still had a hand-off in 4 runs of 88, and later in 2 of 24. We had guessed that replies were the cause. A trace of every vote showed that they were the smallest part of it.
A gateway complains at 3.5 s. The unlucky transfer took 0.45 s to leave a gateway whose own 6 Mbit/s were busy, just missed a seal, waited 2 s for the next, and then 1.1 to 1.2 s for the certificate.

Most of that last wait was a signer's own doing. It passed each parcel of the *next* block to 17 members at once, which took its uplink 280 ms, and each of its three votes could land behind such a burst. With the liars mute, a quorum needs every heavy signer.

| Step | From seal to a gateway's commit, ms, typically |
|---|---|
| Before any liar | 500 |
| Liars only mute, 8 runs | 860 |
| Liars who fetch, 24 runs | 920 |
| **The next block's parcels go out evenly** while a block is unsigned. Only mute, 6 runs | 690 |
| The same with fetches, and with no false first fall (below), 9 runs | 820, and once 1,397 |
| **A fresh estimate rises by half of what frames leave,** and not of all of it, 34 runs | 790, and at most 1,163 |

The parcels go at the pace at which they come, for at most a fifth of an interval (`internal/blocks/relay/trickle.go`). That needs no estimate of the link. We did not pace frames by the uplink's estimate, since busy signers echo late, and would then slow blocks.
Nor did we hold the next block back at the producer, since a link that is three quarters full cannot stand idle through the votes.

The 1,397 ms was the second cause. The estimate rose from 607 to 2,051 KB a second, on a link of 750, before a probe could tell, and its queue drained only in the quarter that frames leave.

With both changes the unchanged test passed 150 runs of 150, with no gap over 2.9 s. In 16 traced runs the longest wait at a gateway was 2.9 to 3.25 s.

## Replies that began behind a burst of frames started slowly

The first probes met a queue of frames alone, so the estimate fell, and then rose by its smallest step. On 250 Mbit/s a lone caller had 0.67 of what frames left. A queue that no reply was in now stops replies, and leaves the estimate alone.
We had tried that before, and taken it out because the test above then failed in 3 runs of 17: the false fall had been hiding the rise that was too steep.
