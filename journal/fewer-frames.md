# Nodes hush the peers that they do not need

**The problem.** Among 200 signers, a small quick block brought each signer 67 frames: a proposal, 47 parcels of which it needed 8, and 19 certificates of which it needed 3. A frame costs 60 to 100 µs on a crowded machine, counting both ends. Most of that is waking a process whose caches are cold, so no single function shows in a profile, and only sending fewer helps.

The spare frames are there for when liars are mute. In calm the same peers come first block after block, since distance decides.

## The options

| Option | Frames spared | Verdict |
|---|---|---|
| Write from the sender's goroutine, and skip the read that finds nothing | None | The profile allows these 1.5% and 1%. Not built. |
| One frame to each peer for each tick, with the votes of three heights | About 9 | Each of three votes would wait half an interval: 75 ms. Not built. |
| A wide code with only the heavier half as owners | 90 of 200 | The heaviest then send 13 to 16 copies, and not 5. Calculated from the shares. |
| Stripes that name accounts by position | About 14, by a narrower code | See below. Not built. |
| **A signer hushes all but two tellers** | **12** | Built. The producer is never hushed, so no block depends on it. |
| **A node hushes the late owners of narrow stripes** | **34** | Built. It gives up a little, as below. |
| The same for wide stripes | 10 of 30 | Built and measured, and then taken out. |

Only peers that are not hushed count as having come first. Otherwise three blocks that come in three orders would hush everybody.

## What hushing owners gains and costs

`go test ./internal/blocks/relay -v -run MeasureHushing -measure 200:2000:1 -interval 100ms -liars region`, in simulated time. The times are from the seal until a quorum has the chunk, in the worst block, and range over five producers' regions. The liars hold the 30% nearest the producer, serve well, and then all fall mute at once.

| | Frames | Copies received | Calm, ms | As liars fall mute | Afterwards |
|---|---|---|---|---|---|
| Narrow, 200 signers at 2,000 a second: none hushed | 47 | 6.7 | 86 to 118 | As afterwards | 109 to 145 |
| **Hushed** | **13** | **1.8** | 85 to 118 | 130 to 238 | The same |
| Wide, 30 signers at 30,000 a second: none hushed | 30 | 2.0 | 114 to 146 | As afterwards | 188 to 210 |
| Hushed, in a draft | 20 | 1.3 | 112 to 145 | 342 to 415 | The same |

A signer needs the block only once it has the pledges' certificate, 170 ms or more after the seal. So the narrow stripe's delay is mostly hidden. The wide one's is not: 200 ms more, just as 30% of the weight is lost, is what would make a gateway complain and end the turn. It would have spared about 5% of a signer's time. **So a country's load still spreads with no round trip, whoever lies.**

To try wide stripes again, let `hushIfSpare` take rung 0, count each owner's pieces, and keep the largest parcel spare.

Liars could leave a different node short in each block. So each waking doubles the node's rest from hushing, and they get about eight delays from a node in twenty minutes.
We also weighed having one node's waking end all hushes at that owner. One stalled process would then undo the gain for everybody, on the very machines that need it.

Narrow codes now go up to 32 needed pieces, and two thirds of the wide code's owners, since hushing makes their extra owners cheap. Before, a block that came 70 ms late among 200 needed a wide stripe, which made the next one later still.

## Accounts by position

This was to halve the bytes of a stripe. It is not built, since no measurement shows bytes to be a limit.

- With a ref, a transfer has about 190 bytes, and positions would spare 56. That is 30%, and not half.
- On 200 separate machines at 30,000 a second, signers had the body 40 ms before they could use it.
- On one machine, links and the relay are 15% of a signer at that rate, and about half of that goes by bytes. So it would spare 2%.
- A receiver could check no signature until it had read each key from the accounts, which are a cache miss away, and may be a window behind the producer's.

It would pay where the heaviest signer's uplink is full, above about 250,000 single transfers a second. Bulk transfers relieve that more.
