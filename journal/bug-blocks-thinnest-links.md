# On the thinnest links, hand-offs never ended

**How it showed.** Networks with links of 5 Mbit/s were still handing off minutes after [an attack](bug-blocks-liars-who-fetch.md) had ended. No liar is needed. We paused half the weight of 14 signers for 15 s, at 700 transfers a second, in simulated time.
No block came in the minute after that, and turns ended every 3 to 6 s.

**The cause.** We had suspected fetches, but the heaviest signer sent 0.1 MB of replies in that minute, and 52 MB of parcels. After an outage, a producer's window is at least 4,096 transfers beyond what signers have reported.
Each turn's first block cost that signer 3.6 MB, or 5.8 s of its link, which is longer than the turn. The next producer began from the same backlog, and its parcels queued behind what the connections still held.

**The fix.** A producer halves its blocks if it loses a turn to that turn's first block, with 2,048 transfers of it still unreported by a quorum (`internal/blocks/narrow.go`). Each signed block adds an eighth, and a prompt report ends the narrowing.
The first block then came 24 s after the pause. `TestOnTheThinnestLinksHandOffsEndAfterAnOutage` plays this.

**What we did not do.** A smaller window for all needs more reports, which every fast network would pay for. A window that shrinks with the length of an outage would slow the recovery of fast networks too.

**What is left.** Each producer learns for itself, at the price of a turn or two. Blocks go no lower than 1,024 transfers, so a link that cannot pass those on in a turn is too thin.
