# Where the time goes, with 200 signers and quick blocks

One machine of 32 cores is full with 30 signers at 30,000 a second, and with 200 signers at any rate ([cheap blocks](cheap-blocks.md)). So every figure for quick blocks has measured that machine, and not the design.

## The questions, written before the runs

1. With a machine for each of 200 signers, 15 gateways and 5 producers in five regions, what does a country's wallet wait with 50 ms blocks, beside the limit that distance sets? Which stage of a block, and which role, has the rest?
2. What gives way first in the surge, and in each of the third target's faults?
3. After the changes that those answers lead to, what have they gained?

A rehearsal on a dozen small machines comes first, since no script has yet run on more than one.

## What makes a run cheap and telling

- **One verb.** `bench/country play` founds the network, and plays each plan as an act with loads of its own. An act begins when every machine finds its nodes at the tip with no backlog, so one collapse no longer spoils later scenes, and nobody passes a time to start at. That deleted the verb `start`, and `--start`.
- **Near wallets.** Each region has a load, whose wallets use that region's gateways (`load --homes`). The east has the gateway with a quarter of the traffic, and so 36% of it.
- **A line for each block,** at the level `debug`, has its stages at that node and whose vote made each quorum. One payment in 100 is kept with its block's height, so a wait can be cut at that block's stages.
- **Each machine measures itself** (`bench/meter`): processor time by program, time queued for a core, stolen time, packets, disk, and its clock's error. `bench/where` turns all that into the tables below. They deleted `bench/gather`, and a watcher's process for each node.
- **`--shipped`** runs signers and gateways without the lab's disk and sockets around them.
