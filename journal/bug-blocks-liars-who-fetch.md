# Liars who fetch blocks fill heavy signers' uplinks

**Found by** a tester who wrote none of the code, while checking three suspicions about [stripes](stripes.md). The first was a bug, and is [fixed](#the-fix). All figures are from whole nodes in simulated time, in five regions, with one run each unless a range is given.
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

## Still open

**The third row of the first table still fails now and then.** `TestLiarsWhoFetchFromHeavySignersDoNotHoldBlocksUp` had a hand-off in 4 runs of 88, with no gap over 2.9 s. In the two whose logs we read,
one gateway complained of a backlog 15 s into the attack. We did not find why its transfers had waited. The test is unchanged, and is not marked as expected to fail, since it mostly passes.

**Replies that begin behind a burst of frames start slowly.** An idle uplink does not count frames, so the first probes are late, and the estimate falls and then rises by its smallest step.
On 250 Mbit/s a lone caller had 0.67 of what frames left from its second 2 to its second 8, against 1.0. `TestRepliesThatBeginBehindABurstOfFramesSoonGetTheUplink` is expected to fail.
The test of a lone caller began its frames and its calls at one instant, and so met this by chance, in 1 run of 20 on busy cores. Its frames now begin 1 ms later, and its limit is the same.

We tried sparing the estimate that fall, after 5 s with no reply. The caller then had its share, but the third row had a hand-off in 3 runs of 17, so we took it out.
Our guess is that the false fall protects a thin link from the quick first rises, and that those are behind the hand-offs too.
