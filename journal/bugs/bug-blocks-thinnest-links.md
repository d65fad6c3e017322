# On the thinnest links, hand-offs never ended

**How it showed.** Networks with links of 5 Mbit/s were still handing off minutes after [an attack](bug-blocks-liars-who-fetch.md) had ended. No liar is needed. We paused half the weight of 14 signers for 15 s, at 700 transfers a second, in simulated time.
No block came in the minute after that, and turns ended every 3 to 6 s.

**The cause.** We had suspected fetches, but the heaviest signer sent 0.1 MB of replies in that minute, and 52 MB of parcels. After an outage, a producer's window is at least 4,096 transfers beyond what signers have reported.
Each turn's first block cost that signer 3.6 MB, or 5.8 s of its link, which is longer than the turn. The next producer began from the same backlog, and its parcels queued behind what the connections still held.

**The fix.** A producer halves its blocks if it loses a turn to that turn's first block, with 2,048 transfers of it still unreported by a quorum (`internal/blocks/narrow.go`). Each signed block adds an eighth, and a prompt report ends the narrowing.
The first block then came 24 s after the pause. `TestOnTheThinnestLinksHandOffsEndAfterAnOutage` plays this.

**What we did not do.** A smaller window for all needs more reports, which every fast network would pay for. A window that shrinks with the length of an outage would slow the recovery of fast networks too.

**Beginning narrow.** Those 24 s were six lost turns: three producers tried 4,096 transfers, and then 2,048. But the pace before the outage is known. A chain that was carrying under 4,096 in a slack now begins with half of what it carried, and at least 1,024.
Signers report on a turn's first 1,024, and a report within 800 ms ends the narrowing. So a quiet chain on fast links loses one round trip, by reasoning, and a busy chain or a fresh start loses nothing.

| | First block after the pause | Eight blocks |
|---|---|---|
| Before, 2 runs | 23 to 24 s | 37 to 38 s |
| Narrow only while no block has come, 8 runs | 3 to 6 s | 21 to 34 s, since successors began wide again |
| And for as long as the outage's backlog lasts, 6 runs | 3.8 to 5.3 s | 18 to 23 s |

In 20 more runs the first block came after 2.5 to 5.3 s, and once after 8.5 s.

**What is left.** Blocks go no lower than 1,024 transfers, which take 1.5 s of such a link. A link that cannot pass those on in a turn is too thin. A producer that has just started knows no pace, and still learns by losing turns.
