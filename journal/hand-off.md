# Where the seconds of a hand-off go

These figures are of the first hand-off, which [a hostile producer could stall](hostile-producers.md). The heir and the small chunks remain.

Calm running is within 0.1 s of what the interval and the network allow. So what is left to gain in the 99th percentile
is in the seconds after a producer fails. Unless it says otherwise, a figure here is of 200 signers in five regions, at
5,000 transfers a second; see [the performance page](../docs/performance.md).

## A silent producer

The gap is the interval, 750 ms of lateness, a round trip for the mandate, and 300 ms of gathering. The first design
allowed 1 s of lateness. Proposals were never near that late in calm running, at ten times the load either.

At first the gap was 3.5 to 3.7 s, but the worst waits were 5.8 s: a whole interval more. Gateways sent their transfers
to the successor once they saw its mandate, and the far ones' last batches missed its first block. There were three cures:

- Date the first block when it was *due*, so that the second follows at once. It is within the rules, but a block's
  time would stop meaning when it was sealed, and would hide stalls from anyone reading headers. Not built.
- Send to the likely successor as soon as there is cause, a round trip earlier. That leaves the whole backlog to cross a
  link that has been idle. Not built.
- **Send every transfer to the likely successor too, all the time** (09f668d). It costs a gateway a second copy, and the
  *heir* a second check of each signature: the three producers together went from 0.8 to 1.1 cores. Signers see nothing
  of it. A wrong guess at the heir costs what every hand-off cost before.

The same commit stopped waiting out the silence of a producer whose link has closed. My first version took a closed link
as cause at once. The simulator's restarted producer showed that a link that is merely replaced would then end a turn, so
the producer has one heartbeat to be heard again.

`bench/row silent` and `bench/row killed`, side by side on 16 cores each, alternately: 20 signers with the regions' delays,
and three failures in 54 s. The figures are of the whole run, and are in `bench/results/hand-off.jsonl`.

| | 67352ef | 54c12b7 |
|---|---|---|
| Silent: p99 | 3.83, 3.85, 4.12 s | 3.65, 3.75, 3.75 s |
| Silent: worst wait | 4.10, 4.68, 5.06 s | 3.98, 4.02, 4.06 s |
| Killed: p99 | 2.82, 2.86, 3.07 s | 2.44, 2.50, 2.51 s |
| Killed: longest gap | 2.85, 2.89, 2.96 s | 2.53, 2.54, 2.56 s |

**That was not all of it.** At full size, on 84a0c15, the first silent producer still left a gap of 4.6 s and a worst wait
of 6.3 s. The heir had the backlog, and sent it as chunks of up to 1 MiB. Seventy signers gave up waiting for them and
fetched the block whole. Each chunk goes down one tree, so a few links, which had never carried more than 40 kB at once,
had to grow their TCP windows while the rest stood idle. Chunks are now 48 KiB (66051c3), and a backlog takes every link.

I first tried that on a network that had just run at 50,000 a second, and it showed nothing: gaps of 3.24 and 3.27 s with
large chunks, and 3.23, 3.28 and 3.30 s with small ones. The links were warm by then. On a second network, as fresh as
the first had been, the first silent producer left a gap of 3.3 s and a worst wait of 3.8 s, and nobody fetched the block whole. That is one
run each, and other changes lie between them.

## After a partition with an equivocating producer

The first run missed its 5 s. From the healing: 1.8 s until links were back and the two proposals met; three mandates
within 150 ms, since every rung of the ladder had a quorum; the highest of them the equivocator's own, a lap ahead, which
cost 1.4 s; and then 1.2 s of gathering, which had grown with each of the partition's failed turns.

That last part was my shortcut. I had dropped the rule that a producer stops waiting once every connected signer has
reported, on the ground that it must wait for transfers anyway. But only the wait for locks needs to grow. With the rule
back (a47c90c), and 300 ms as the floor, blocks resumed in under 4.8 s.

**The equivocator's own turn** cannot be prevented: it holds readies from before it was caught. At full size that turn cost
1.2 s, and two seconds later the liar won a base block and cost another 1.3 s. Signers now have cause as soon as they enter
a convicted producer's turn, if a blameless one is within reach (7a60220). In the simulator a turn that it wins then leaves
no gap, where it left 3.1 s.

**The backlog** took 10 to 14 s to clear. I had two suspects: wallets' retries, and [the window](sizing-blocks.md), which
each `stuck` mandate halved. The blocks gave it away. The liar reaches both sides, so it succeeds itself five times during
the partition, and the two blocks after the first held 14,000 transfers each, of 160,000 that were waiting. So any one liar
could throttle its successors. A producer's failures now close the window once (66051c3).
That alone did not show: the next run took 13 s, in which the convicted liar had its two turns. With both changes, on 8a8de91, blocks resumed in 2.5 s,
the second block held 138,000 transfers, and the backlog was gone in 7.3 s.
