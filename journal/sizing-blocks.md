# How big may the next block be?

**Problem.** After a stall the backlog can be more than signers check in the 2 s that a proposal is
allowed. The turn then ends as `stuck`, the successor proposes the same backlog, and nothing improves.
The producer does not know what machines the signers have.

**First design: a budget** (in `1cb29c1`, removed in `da76f4d`). A count of transfers, starting at
32,768, tripled after a block that was signed quickly and halved after a slow one. It is safe, but it
learns once a block. Ten signers on 2-core machines in five regions, load stepping from 0 to 50,000/s:
the first four blocks were short, and p99 stayed above 4 s for about 8 s, reaching 5.2 s. Once
settled it was 2.6 s. Any burst would pay the same price, though the signers had time to spare.

**Second design: ask.** Signers report every 2,048 signatures that they have checked in a stream, and
the producer stays within a window of what a quorum has reported. The feedback comes in one round trip
and not one block. Liars cannot widen it or close it, since it goes by 70% of weight. On the same
machines the step cost one short block, with p99 4.3 s for the first second's transfers.

**A wrong guess.** I sized the window at 24,576 for a 300 ms loop, which should carry 80,000/s. The loop
is longer: the chunk period, two relay hops, filling a batch, and the queue for a core all add to the
round trip. On a busy machine at 50,000/s most blocks came out as exact multiples of 2,048, the mark of
the window, and p99 rose to 9 s. A wider fixed window would bring back the problem for slow signers. So
the window now widens by half of what has been checked. That much is at most half an interval of work at
the pace that the signers have just shown.

**While the window is narrowed,** nothing is streamed ahead of a block that waits to be signed. Slow signers
[spent their time on the wrong block](gathering-votes.md#after-a-partition-among-200).

**What is left.** In the second run a producer's first block ever was short too, with almost no reports
in over a second. Later changes of tenure showed nothing, so the likely cause is TCP's receive buffers
growing from nothing on links that had never carried bulk data. I did not confirm that.

## Third design: reports alone

**Problem.** The second design also closed the window when a block had taken long to sign, or a turn had ended as `stuck`. That mistook
distance for load. With 28% of the weight dead, every quorum needed some signers on a slow link. Each block then took over 1.5 s to
sign, whatever its size, so the window closed below what the peak needs. A backlog grew with every processor idle, gateways complained, and
each successor did the same. Nobody was lying. And a mandate's cause is unsigned, so whoever made one could close the next producer's window.

**Chosen.** The window now rests on one thing, the *pace*: the best rate at which a quorum has lately reported checking, or has signed for.
The stream may run 800 ms of that pace ahead of what a quorum has checked, and a peak backlog of 24,576 transfers beyond that. No report can
take that floor away. Transfers that can wait get less: they go in only if they will have been checked 300 ms after the seal.

**What it gives up.** Signers that cannot check 24,576 transfers within the slack are no longer protected by the window. By calculation,
those are signers that take over 80 µs for each. The doubling of the slack is what is left for them.

The drill `slow-signers` plays the case. Such a quorum still costs about a second, which is distance, and that puts waits near the 3.5 s at which
gateways complain. At full size that cost ten needless hand-offs in 85 s, and [a p99 of 4.19 s](measurements.md#under-attack).

The floor has a second price, which a seeded adversary found. A backlog of 24,576 transfers, sent 18 times, is more than an uplink of 100 Mbit/s carries in a turn. With such links
blocks resumed 15.6 s after a partition, and with 250 Mbit/s after 1.9 s. Producers are now asked for the larger link.
