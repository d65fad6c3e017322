# Stripes replace the relay trees

## The problem

A tree has one path to each node, so a mute relay costs a search, and each step of a search is a round trip. With 30% of the weight mute, a simulated block of 50,000 a second took 2.6 s to reach a quorum, and one of 250,000 never did.
So a rule held blocks to 19,000 a second, or to the sum of the promises. On one machine, 60,000 a second had a p99 of 2.3 s before that rule (59b8f94), and 17.6 s with it (82e19f7).

## Why coding won this time

[Two earlier trials](spreading-blocks.md) of erasure coding lost to the trees. Neither gave out shares by weight with a cap. These figures are calculated, for 200 signers with our skewed weights and 50 followers:

| Shares | Pieces for each one needed | Most copies that a node sends |
|---|---|---|
| By weight | 1.43 | 35.7 |
| Equal | 3.22 | 4.0 |
| 64 relays drawn by weight, which loses 1 stripe in 100,000 | 1.94 | 48 |
| **By weight up to a cap, so that 33% of the weight may be missing** | **1.94** | **6.2** |

Coding for exactly 30% needs every honest link, and a loss of 0.01% of packets then took a prototype 554 ms. The library's Leopard code cost each process 75 MB and each stripe 1.1 ms, so we use its newer Cheetah, pinned by test vectors.

## What it gained

On the simulated network of `TestMeasureSpreading`, 200 signers and 15 gateways sit in five regions. Computing takes no time there, and there is no TCP. Each figure is the ms from the seal to the last honest node, in the worst of five blocks:

| Liars, with 30% of the weight | 60,000 a second on 1 Gbit/s | 250,000 on 3 Gbit/s |
|---|---|---|
| None | 173 | 177 |
| Mute: the heaviest; the producer's region; the lightest | 177; 233; 239 | 183; 234; 244 |
| Those with most pieces for their weight: mute, forging, mute near the seal, or serving half | 242 | 249 |
| The lightest, mute and asking for everything | 258 | 263 |

No honest node sent over 6.3 copies. The next figures are p99s in ms for whole nodes on one machine of 32 cores, from `bench/stripes`. Both programs ran alternately, but for the rows with no figure for the trees:

| | Trees (82e19f7) | Stripes |
|---|---|---|
| 20 signers in regions, 5,000 a second | 2,402; 2,382; 2,439 | 2,464; 2,490; 2,474 |
| 200 signers in regions, 1,500 a second | 2,777; 2,664; 2,624 | 2,761; 2,679; 2,798 |
| The same, with the lightest 29% mute | | 2,861 |
| 16 signers, 100 ms blocks, 5,000 a second | 165; 144; 144 | 148; 144; 147 |
| 26 signers in regions, 32,000 a second, the lightest 29% mute | | 3,416; 3,156; 3,103 |
| 4 signers, 60,000 a second | | 2,316; 2,337; 2,324 |

There was no hand-off. Only the stripes' runs in the first row and the last two were audited. Those three rows had stripes and bug fixes, but no other work on speed. The other three are from e9a1dc9, which had other changes too.

**Calm pays about 70 ms at 20 signers, and 100 ms at 200,** by the medians. The last stripe must take two far hops, since all of a node's neighbours may lie. Among 20 signers, each also spends 39 µs on a transfer in place of 30, mostly, we think, on frames.
The arithmetic is small: `BenchmarkStripe` checks and rebuilds 290 MB a second on one core for 200 signers, which is 0.14 of a core at 250,000 a second. Two fifths of that is SHA-256.

## What we left out

- **Near stripes.** A prototype dealt each region enough pieces of its own, until just before the seal. That cut the bytes between regions from 400 copies in all to 35, and at 60 signers it halved the cost of frames.
  But it needed routes, a repair and a way to fall back. One lying signer could force it to fall back for good, and a hostile producer could draw 31 copies from a signer.
  We had expected 200 signers not to fit 32 cores without it. They used 19. So only the bytes speak for it, and operators must provide for those anyway, as long as a liar can undo the saving. They are a real price: the trees sent 12 to 24 copies between regions.
- **A stronger code for the last stripe,** against lost packets. With 30% mute and 0.1% of far packets lost, the last node took 228 ms at 5,000 a second, and 278 ms at 60,000. A prototype took 449 ms under such loss, and we did not try 250,000.
- **Sending the last chunk whole to each signer,** to save the second hop. For 200 signers that is 16 MB at the peak, on links that are [slow with their first burst](stripes-over-tcp.md).
- **Moving shares away from mute signers.** Liars would turn mute at the seal.

## What attacks showed

- **Mute signers drew 24 copies from a prototype's producers,** in two runs of three. We had suspected its repairs. A rerun with 60 signers sent 4.8 copies as stripes, and served 6.9 more to nodes that fetched whole blocks.
  From the code, those were the lab's liars themselves: they muted the prototype's new kind of ask along with all else, and so went short. A real liar can fetch on purpose, so the acting producer now answers calls from a ration of about one copy.
  With liars that fetch each block four times, among 20 signers at 3,000 a second, the producers sent 39 copies without the ration and 6.1 with it, in one run each.
- **Liars can save up their asks.** Each owner could have its own parcels once more, which is under one copy in all. But asked for just before the seal, that copy went in front of the last stripe: 372 ms in place of 239, at 60,000 a second on 1 Gbit/s. The producer now paces what it sends again.
- **A producer's junk outlasted its turn** in the signers' queues ([found here](testing-the-redesigns.md#stripes)). A link's writer now takes one write at a time, and the rest is withdrawn when its stream has passed. In that scene the p99 after the liar fell from about 4 s to 2.4 s.
- **A parcel over its sender's budget was checked and not kept,** so it could be checked without end. The charge now comes first.
- **A feeder that fed nothing, or doled chunks out, was never left** if the block was signed and fetched before a chunk was overdue. A subscriber now also leaves a feeder whose block it had to fetch.

Signers have no ration, since a node that a hostile producer has left out must fetch from them. In simulation, seven liars who each asked every heavy signer for 40 copies of each block, on 100 Mbit/s, left a p99 of 2.6 s. More liars, or thinner links, held blocks up, until [replies were made to yield](bugs/bug-blocks-liars-who-fetch.md#the-fix).

## Again, with larger chunks and paced replies

`bench/stripes calm mute` ran on 32 quiet cores, three times each in turn. Every audit was clean, and there was no hand-off.

| | 268ab8ca | 3c036285 |
|---|---|---|
| Calm: p99, s | 2.52, 2.42, 2.47 | 2.47, 2.48, 2.48 |
| Calm: a signer's µs for a transfer | 34.0, 28.7, 31.6 | 21.7, 21.8, 20.6 |
| 29% mute at 32,000: p99, s | 3.20, 2.82, 2.83 | 2.85, 2.86, 2.85 |
| 29% mute: a signer's µs | 17.6, 13.6, 14.0 | 10.6, 11.3, 11.4 |

The host withheld 17 s of processor time from the first run of 268ab8ca, and under 3 s from each other. The waits are the same, and a signer takes a fifth to a third less.
