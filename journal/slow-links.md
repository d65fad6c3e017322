# Reaching the tip on a slow link

**The problem.** A signer with an empty disk and 100 Mbit/s [got its snapshot](snapshots-of-a-country.md#measured), and then never voted.

**What the link allows.** It carries 12.5 MB a second, and 30,000 transfers are 4.2 MB. A snapshot of 200 million accounts is 7.6 GB, and 70 MB more for each newer one that the fetch moves on to: 640 s.
The node is then up to 270 s behind, and gains two seconds in each, if nothing else comes. So 13 minutes is about the least, and 14 with the copies that remain.
At the tip, stripes take 6.6 MB a second with two signers, and about two copies with many. Below about 80 Mbit/s a signer therefore cannot stay there at this rate.

**Four things took the link,** as a trace of the signer's bytes in each lane showed. Only the first had been suspected.

| What | Change |
|---|---|
| The blocks that the snapshot had skipped were fetched beside the replay. | They wait while the node replays or is far behind. |
| Stripes came again once the node was within four blocks. They are of use only for the next block, and what they left was just enough to stay four behind, for good. | They come again at one block, or 0.9 s of short ones. Any replay of over 10 s now stops them, and not only a long fetch of a snapshot. |
| At the tip, the first 16 MiB of skipped blocks made the node miss its stripes again. | After being far behind it waits 8 s, fetches them a block at a time, and rests three times as long as each took. After a second fall it rests fifteen times as long. |
| Every run of a block is overdue on such a link, and each round began with credit for a second copy of all of them. | A replay's rounds begin with two. So do all fetches of blocks until stripes have had time to come again. |

**On real processes,** one run each on a busy machine, with 30,000 transfers a second and no keepers:

    bench/recovery --accounts 2000000 --idle-accounts 18000000 --mbit 100 --scenes wipe,calm --net "--block-interval 1s"

| Code | Blocks replayed a second, of 2.9 possible | From the snapshot to the tip |
|---|---|---|
| Before, with 30 million accounts | 1.7 | Never: four blocks behind for the last minute, until it was stopped |
| The first two changes | 2.0 | 159 s. It fell back at least twice. |
| And the third, and no credit in a replay | 2.2 | 91 s. It stayed only at the third try, after 121 s. |
| And no credit until stripes have come again | 2.3 | 67 s, at the first try. It stayed there for the 30 s that the load went on. |

**Copies matter most with many peers,** which those runs lacked. With 40 in simulated time, each block came 2.3 times. That leaves 5.4 MB a second against the chain's 4.2.

| Credit for each run; and for each good answer | Copies of a block |
|---|---|
| 1; 0.5, as before | 2.31 |
| 0.1; 0.25 | 1.26 |
| **0; 0.5** | 1.19 |
| 0; 0.05 | 1.11 |

The last gains little, and would make a peer that hangs cost more. A copy that overtakes such a peer still earns another.

**What it costs.** A signer that was far behind takes four times as long to fetch what it skipped, even on a fast link, and sixteen times if it fell back. Its `history_gap` alarm stays raised meanwhile.
A gateway's archive fetches its own holes, and is not paced. No run had many signers. [One with all 200 million accounts](an-hour-of-a-country.md#the-slow-link-missed-in-two-ways) later found two more causes.
