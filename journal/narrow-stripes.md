# Narrow stripes for small, quick blocks

**The problem.** A stripe costs every node a frame to and from each owner. Among 200 signers that is 40,000 frames for a chunk of any size, and each has 500 bytes of head and path.
At 2,000 transfers a second and 100 ms blocks, a chunk has 32 KB. Frames were over half of the 37 ms that such a block cost a signer.

**What had to stay.** A block spreads in two trips whichever 30% of the weight lies, and no link is asked for more than operators are told to provide.

## The options

| Option | Frames that a node gets | Verdict |
|---|---|---|
| Make frames cheap, and keep them all | 200 | Even at the kernel's floor, of about 12 µs to send and receive one, that is 2.4 ms. We measured 60 to 90 µs. |
| Owners drawn by weight for each stripe | 24, of which 6 are needed | It fails once in a million stripes, where the promise is never. The heaviest signer sends 80 copies. |
| A few relays, and wide stripes after any trouble | 12 | The cheapest. But liars then choose when a block waits for a repair, and one can force wide stripes for good. |
| Each node subscribes to near owners | 12 to 16 | The producer sends 25 copies, and every change of owner is a round trip that liars can force. |
| **The heaviest signers own one piece each** | **9 to 80** | It has no state and no repair, and the same proof as the wide code. Its owners send more. |

Only the last was built. The rest are calculated.

A node is short only if all but the `k − 1` heaviest owners are mute. So the owners are the fewest signers of whom those others weigh over 33%. With our skewed 200, that is 9 owners for `k` = 1, 28 for 4, and 47 for 8. With equal weights it is 66 + `k`.
Each owner sends 200/`k` copies, so `k` is the least that keeps an owner within a rate.

## Which rate

`go test ./internal/blocks/relay -v -run Measure -measure 200:2000:1,200:2000:0.1 -interval 100ms`, in simulated time. Each cell is the ms from the seal to a quorum, and to the last honest node, for the worst of five producers' regions.

| Uplinks | Mute, with 30% | Wide: 200 frames | **80 Mbit/s: 47 frames** | 160 Mbit/s: 28 frames |
|---|---|---|---|---|
| 1 Gbit/s | Nobody | 141, 158 | **97, 119** | 98, 125 |
| | The lightest | 221, 223 | **113, 119** | 115, 125 |
| | The producer's region | 207, 222 | **148, 164** | 155, 171 |
| 100 Mbit/s | Nobody | 152, 185 | **117, 194** | 123, 263 |
| | The lightest | 232, 251 | **139, 194** | 158, 263 |
| | The heaviest | 188, 190 | **191, 197** | 258, 269 |
| | The producer's region | 229, 246 | **226, 247** | 289, 314 |

At 80 Mbit/s the thinnest link that we advise spreads a block about as fast as before, or faster. At 160 it is slower, so we took 80.
We had expected only fewer frames. But a node needs 8 parcels of 47, and not half of them, so owners on its own path from the producer are enough, and one far trip goes.

**The price.** The producer sends, and each node receives, the same 6.6 copies as before at this size. Each of the 47 owners sends 30 copies, where the heaviest sent 13. On 100 Mbit/s that is a burst of 78 ms in every 100, behind which its votes can wait. This simulation has no votes.

**A wrong turn.** The first rule allowed an owner what a block at the promised rate asks of the heaviest signer. That followed the settings, but the default promises would have let 2,000 a second draw over 200 Mbit/s from a network that never carries them.

**What it does not help.** At 30,000 a second a chunk is too large for any narrow code, and 200 signers still get 4,000 parcels a second. That takes about a third of a core.
