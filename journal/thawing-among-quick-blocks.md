# A signer that thaws among quick blocks

**The problem.** With 50 ms blocks, a signer that was frozen for 2 s took up to 4.8 s to vote again. After 10 s, among signers that were short of time, it took 30 s.

All figures are single runs in simulated time: 5 signers in five regions, 100 Mbit/s, 2,000 transfers a second. *Busy* signers are stopped together for 60 ms in every 120. So few signers are the hard case, since few can serve.

## Three causes

**It trailed the chain.** The rules drop certificates more than a window above their tip, and proposals more than two. A window is 0.8 s, of which the votes take half, and fetching heads and then bodies takes 0.6 s. So the signer stayed 13 to 35 blocks behind, and got in only by luck.
The relay had kept those blocks' chunks all along. Now the node keeps the producer's proposals and signature certificates for as long, which is 3 s, and gives them to the rules again as the tip rises. To the rules that is only a slow link.
After 10 s of trailing it had also asked to be sent no stripes, until it was within 0.9 s, which it never was. Under a window that is now 2 s.

**One late round of probes lowered a peer's estimate of its uplink.** Busy signers echo late now and then, and a fall is far larger than a rise, so the estimate sat on its floor. But a queue that replies have made is longest just as they stop, so the very next probes must be late too. Only then does the estimate fall.
With starved signers on 1 Gbit/s, replies went from 0.19 of what frames take to 3.8 times that. A crowd of callers on 5 and 50 Mbit/s holds a frame up as long as before: 0.49 to 0.85 s in eight runs, against 0.44 to 0.84.

**The estimate begins at 4 Mbit/s,** and rises by an eighth in each round trip. With blocks of 250 ms or less under rule version 4, a node now presumes 50 Mbit/s, half of the least that we advise, until its link first shows a limit. On a link of 5 Mbit/s that holds frames up once, for 0.7 s.

## What each gains

The time from the thaw until the signer signs one of the newest blocks:

| | Frozen 2 s | Frozen 7 s | Frozen 7 s, others busy |
|---|---|---|---|
| Before | 4.8 s | | Over 8 s |
| Early messages kept | **0.9 s** | 4.8 s | Over 8 s |
| And two late rounds for a fall | | | Over 8 s |
| Early messages, and the presumed uplink | | | 7.1 s |
| All three | | **1.8 s** | **2.4 s** |
| None of them, and replies not paced at all | 0.9 s | | 4.2 s |

**A wrong guess.** We began with the uplink, since it had been the cause with 2 s blocks. The last row shows that a signer trails even with no pacing.

**Not done.** A node whose link has once fallen begins from that estimate at the next thaw, however long ago it was.

**A test was changed.** The short run of `TestThePromisesHoldInAWindowOfHeights` required 40 seeds to take a block from a bucket, and less gossip gave those seeds other stories. It now plays further seeds, up to the long run's 600, until it has met every such event.
