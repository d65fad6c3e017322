# Spreading blocks: a tree with repair, against erasure-coded shards

## The problem

At 5,000 transfers a second, a copy for each of 200 signers is 1.3 Gbit/s from the producer. The budget is 20 times the
payload sent by the producer and 3 times received by a signer. The time that counts runs from the last chunk of a
block to 70% of weight having them all. Dead or lying relays must cost little, and 200 signers must fit on one machine.

## The two designs

**The tree.** The producer cuts its peers into regions where their round trips differ most, and sends each chunk to
18 signers ([now 15](#slack-for-the-producer)), at least 3 in a region, different ones each time. Everyone else is the child of two relays of its region.
A node that has lacked a chunk for 15 ms asks a neighbour. An audience of up to 24 is served directly.

**Shards.** The producer codes each chunk into 200 shards of which any 80 rebuild it (Leopard Reed-Solomon), signs their
Merkle root, and gives each signer one to send to everyone. There is no repair.

Shards came in with commit `564d9f7`, which has both designs and both benchmarks, and went out with `dcfbe54`.

## On a simulated network

`go test ./internal/relay -run Measure -measure -timeout 30m -v` at `564d9f7`. The real code runs on a simulated clock:
200 signers with skewed weights, 5 gateways, the five regions, a limited uplink for each node, no time for computing. A
row is five blocks of ten chunks, one from a producer in each region. Bad relays are 30% by head count and stay
connected. Times are mean / worst in ms; bytes are multiples of the payload. Repair picks peers at random, so a second
run moved the tree's means with bad relays by up to 31 ms.

| MB/s, uplink | Bad relays | Design | 70% of weight | Gateways | Received, mean / most | Producer sends |
|---|---|---|---|---|---|---|
| 0.8, 1 Gbit/s | none | tree | 93 / 101 | 121 / 128 | 1.92 / 2.00 | 18.1 |
| | | shards | 91 / 98 | 110 / 115 | **3.63** | 3.6 |
| | dead | tree | 160 / 205 | 162 / 281 | 1.46 / 1.90 | 19.0 |
| | | shards | 140 / 158 | 141 / 159 | 2.54 | 3.6 |
| | lying | tree | 145 / 192 | 176 / 281 | 2.02 / 2.51 | 19.1 |
| | | shards | 140 / 158 | 141 / 159 | **3.63** | 3.6 |
| 8, 10 Gbit/s | none | tree | 93 / 101 | 121 / 128 | 1.91 / 2.00 | 18.0 |
| | | shards | 90 / 98 | 109 / 114 | 2.62 | 2.6 |
| | dead | tree | 160 / 211 | 159 / 281 | 1.45 / 1.90 | 19.0 |
| | | shards | 139 / 158 | 140 / 158 | 1.83 | 2.6 |
| | lying | tree | 158 / 210 | 146 / 197 | 2.01 / 2.60 | 19.0 |
| | | shards | 139 / 158 | 140 / 158 | 2.62 | 2.6 |
| 8, 1 Gbit/s | none | tree | **285** / 289 | 382 / 385 | 1.95 / 2.20 | 18.0 |
| | | shards | 107 / 113 | 137 / 140 | 2.62 | 2.6 |
| | dead | tree | **410** / 446 | 455 / 522 | 1.54 / 2.40 | 19.0 |
| | | shards | 156 / 180 | 167 / 186 | 1.83 | 2.6 |
| | lying | tree | **417** / 446 | 434 / 470 | 2.11 / **3.60** | 19.0 |
| | | shards | 156 / 180 | 167 / 186 | 2.62 | 2.6 |

A node gets 2 frames for each chunk from the tree, and 200 from shards.

## On real sockets

`go run ./bench/mesh -regions -blocks 3`, with `-shards` and `-mute 0.3`, on the same code: 206 processes with TLS on a
32-core virtual machine that had other work on it. 0.8 MB/s in ten chunks a second. One run each; the range is over its blocks.

| Mute relays | Design | 70% of weight, ms | Gateways, ms | Cores, all nodes | Most received | Producer sends |
|---|---|---|---|---|---|---|
| none | tree | 98 to 104 | 111 to 112 | 8.1 | 2.07 | 18.0 |
| | shards | 198 to 328 | 210 to 309 | 26.8 | 3.63 | 3.6 |
| 30% | tree | 110 to 128 | 109 to 111 | 6.8 | 1.65 | 18.1 |
| | shards | 217 to 298 | 211 to 278 | 28.1 | 2.56 | 3.6 |

At 8 MB/s in twenty chunks a second, the tree took 98 to 107 ms with 50 signers. With 200 it filled the machine: 243 to
401 ms on 24.8 cores in one run, and in another, with more work beside it, two of three blocks never reached 70% before
the benchmark moved on.

## Why the tree

Shards are as quick on an idle network and quicker with bad relays, but 40,000 frames for each chunk take the whole
machine before one transfer has been checked. They also miss the limit of 3 at peak load, because each 1 KB shard
carries 430 bytes of header, signature and Merkle path.

What the tree costs: at 8 MB/s the producer sends 1.15 Gbit/s, so a 1 Gbit/s uplink cannot keep up, and there shards
win clearly. The last three rows of the tree are for a block of one second; under lasting load they would grow.

## Slack for the producer

With 200 signers, 5 gateways and 3 producers at 2,000 transfers a second, the producers sent 19.8 times the transfers' bytes,
which looked within the limit. With TLS, TCP, IP and Ethernet it was not. Beside 18 copies of each chunk, a whole status went to
every peer four times a block. Now there are 15 copies, which is still three for each of five regions and adds no hop, and three of
those statuses are bare certificates. With six regions, some get only two relays.

| `bench/row scale`, alternately | 84a0c15 | [825df2f, before its rebase](gathering-votes.md#tellers) |
|---|---|---|
| Frames | 19.70, 19.84, 19.94 | 16.17, 16.26, 16.07 |
| With all framing | 22.36, 22.50, 22.74 | 18.34, 18.53, 18.27 |

Framing is the kernel's count of bytes and segments for the producers' sockets, with 66 bytes for each segment and for
each 1,448 bytes besides, which is the most that packets of 1,500 bytes could add. Heartbeats and certificates do not shrink with
the load, so the multiple is larger at lower rates. The tables above are of 18 copies.

## Wrong guesses

- We expected shards to be slower, since they cross the world twice. They are not: the nearest 40% are enough.
- The first repair waited a round trip for each ask, went to the producer on the third, and backed off by half each time.
  With 30% bad relays it took 264 to 310 ms, and up to 600. When the honest are barely a quorum, the time is that of the
  unluckiest node, which sat waiting on a far producer while its neighbours got the chunk. Not waiting for far answers,
  trying the next region before the producer, and backing off by a quarter gave the figures above.

## Not measured

Regions are guessed from the producer's round trips alone, which the five test regions make easy. On a real network two
places may be equally far from the producer and far from each other; their chunks would then take one more long hop.
A liar can bring that about too, by reporting round trips that bridge two regions.

# A busy producer: a deeper tree, against shards again

At 200,000 transfers a second 15 copies are 3.9 Gbit/s. The budget there is 5 copies. Below about 20,000 a second nothing
changes, so the peak keeps its two hops and its second copies.

**The deep tree.** The producer sends a chunk to three roots near itself. Each region's relays get it from two roots, and
everyone else from one relay. The producer signs the tree, since relays no longer hear it from the producer.

**Shards.** A chunk of 395 KB is coded (klauspost/reedsolomon) into 12 or 20 shards, of which any 8 rebuild it. Each goes down
such a tree with one root. Shards of 48 KiB avoid the flood of frames that sank the first design. Repair is the same for both.

Both are in `26bf61a`; shards went out with `f23a9f4`. `go test ./internal/relay -run MeasureBusy -measure -v` at the first:
200 signers, five regions, 2 Gbit/s uplinks, one second at 32.4 MB/s, from two regions in turn. Times are the mean, in ms, from
the last chunk. Bytes are multiples of the payload. Processor time has no sockets in it, and was taken on a busy machine.

| Bad relays | Design | 70% of weight | Gateways | Received, mean / most | Producer sends | CPU ms a node |
|---|---|---|---|---|---|---|
| none | **tree** | 98 | 114 | 1.08 / 1.08 | 3.1 | 67 |
| | 8 of 12 | 100 | 116 | 1.51 / 1.51 | 1.5 | 126 |
| | 8 of 20 | 100 | 116 | 2.51 / 2.51 | 2.5 | 136 |
| 10% dead | **tree** | 172 | 290 | 1.07 / 1.15 | 3.1 | 73 |
| | 8 of 12 | 107 | 116 | 1.28 / 1.46 | 1.5 | 124 |
| | 8 of 20 | 107 | 116 | 2.09 / 2.32 | 2.5 | 127 |
| 10% lying | **tree** | 179 | 243 | 1.18 / 1.41 | 3.1 | 67 |
| | 8 of 12 | 107 | 116 | 1.41 / 1.74 | 1.5 | 129 |
| | 8 of 20 | 107 | 116 | 2.31 / 2.45 | 2.5 | 132 |
| 30% dead | **tree** | 330 | 337 | 1.06 / 1.18 | 3.3 | 67 |
| | 8 of 12 | never | | | | |
| | 8 of 20 | 281 | 152 | 1.38 / 2.96 | 3.4 | 120 |
| 30% lying | **tree** | 342 | 384 | 1.37 / 1.72 | 3.4 | 84 |
| | 8 of 12 | never | | | | |
| | 8 of 20 | 355 | 164 | 1.95 / 4.89 | 3.6 | 130 |

Shards are the quicker with a few bad relays, by 70 ms. But with 30% bad only half of them pass two relays, so at 8 of 12
hardly anyone can rebuild a chunk, there is no neighbour to repair from, and the block would have to be fetched whole. The code that survives
costs all 200 signers 2.3 times the tree's bytes and twice its processor time, all day. The tree is kept.

On real machines chunks of a busy stream overtook each other so often that the farthest signers asked for two in three. The first wait
before a repair is now 75 ms in a large stream, which the table does not include. There the producers sent [3.09 copies](ceiling.md).

# Relays by weight

**Problem.** The promise is about 30% of the *weight*, but relays took turns by head count. With skewed weights the lightest 30% are 137
of the 200 signers, so most chunks went to relays that were all mute, and repairs asked mute neighbours. The earlier tables missed
it because their bad relays were spread evenly over the set, and their weights did not matter.

**Chosen.** Within each region the shallow tree's relays are drawn by weight, afresh for each chunk, and so is the peer that is asked for a
repair. That removed a mechanism: the list of neighbours that had lately been helpful, which a liar could join by sending one chunk.

`go test ./internal/blocks/relay -run MeasureMute -measure` gives the time from a block's last chunk until honest signers with 70% of the
weight have it all. There are 200 signers in five regions, on a simulated network, and each cell is the worst of six blocks, or of twelve for the shallow tree by weight. The copies
are the most that any one signer sent.

| Transfers a second | Relays | Nobody mute | The lightest 30% | The heaviest 30% | The producer's region | Copies |
|---|---|---|---|---|---|---|
| 5,000 | in turn | 97 ms | **not in 5 s** | 140 ms | 112 ms | 2 to 3 |
| | by weight | 98 ms | 465 ms | 218 ms | 112 ms | 11 to 23 |
| 19,000 | in turn | 98 ms | **not in 5 s** | 244 ms | 113 ms | 2 to 3 |
| | by weight | 99 ms | 625 ms | 462 ms | 113 ms | 9 to 23 |
| 93,000, on the deep tree | repairs from the helpful | 97 ms | not in 5 s | 322 ms | not in 5 s | 1 to 2 |
| | repairs by weight | 97 ms | not in 5 s | 515 ms | not in 5 s | 3 to 6 |

It has two prices. The heaviest signer sends 22 copies and not 2, which is 150 Mbit/s at the peak. And heavy liars are now asked more
often, which costs up to 0.2 s.

**The deep tree is as it was,** and liars break it. Its relays each pass on a few copies of a stream of 30 MB a second, which is all that an
uplink can bear, so they cannot be concentrated on the heavy. While signers lie we claim only what the shallow tree carries: 19,000 a second.

**Budgets.** The producer draws the trees, so it chooses what each signer sends. The first budget counted only children that were signers, and a
producer that named signers as followers got 65 copies from each. Now every byte is charged. Repairs had no budget but at the producer. They
now have a common part, which liars can use up, and a part that is shared out by the askers' weight, which they cannot.

**A relative that we found by asking who ends a search.** It began again whenever its first missing chunk came. So a liar that answered each
ask with just that chunk kept the asker among its neighbours for good. An answer must now bring half of what was asked for.
