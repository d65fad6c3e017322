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
