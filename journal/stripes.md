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

## What attacks showed

- **Mute signers drew 24 copies from a prototype's producers,** in two runs of three. We had suspected its repairs. A rerun with 60 signers sent 4.8 copies as stripes, and served 6.9 more to nodes that fetched whole blocks.
  From the code, those were the lab's liars themselves: they muted the prototype's new kind of ask along with all else, and so went short. A real liar can fetch on purpose, so the acting producer now answers calls from a ration of about one copy.
- **Liars can save up their asks.** Each owner could have its own parcels once more, which is under one copy in all. But asked for just before the seal, that copy went in front of the last stripe: 372 ms in place of 239, at 60,000 a second on 1 Gbit/s. The producer now paces what it sends again.
- **A producer's junk outlasted its turn** in the signers' queues ([found here](testing-the-redesigns.md#stripes)). A link's writer now takes one write at a time, and the rest is withdrawn when its stream has passed. In that scene the p99 after the liar fell from about 4 s to 2.4 s.
- **A parcel over its sender's budget was checked and not kept,** so it could be checked without end. The charge now comes first.
- **A feeder that fed nothing, or doled chunks out, was never left** if the block was signed and fetched before a chunk was overdue. A subscriber now also leaves a feeder whose block it had to fetch.
