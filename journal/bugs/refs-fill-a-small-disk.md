# Payments with refs filled a small disk

**The problem.** With a dead keeper, disks of 96 MiB and 2,000 payments a second, blocks stopped after 318 s if the payments had refs, and did not come back with the keeper. Plain transfers went on ([the runs](../a-quorum-of-keepers.md#measured)).

**Two causes.**

- The schedule of snapshots counted each stub of the window as an account, and waits 1 ms for each account. At 2,000 a second the window grows by two seconds of waiting in each second, so no snapshot came before the cap of 128 s. A body is dropped only below two snapshots, and 256 s of such blocks take 99 MB.
- A signer with no room stops voting, a chain that has stopped reaches no further snapshot, and the bodies above the older snapshot were kept whatever the room. So nothing could end the stop. Plain transfers could do the same with 128,000 accounts.

| Option for the schedule | At 2,000 a second and 250 ms | At 30,000 a second and 50 ms, with few accounts |
|---|---|---|
| A stub is an account (before) | 50 MB of blocks between snapshots, from the start | 580 MB |
| Stubs do not count | 6 MB, and a snapshot of 33 MB every 16 s | A snapshot of 98 MB every 3.2 s |
| **The blocks must take as many bytes as the window** | 6 MB at first, and 33 MB with a full window | 99 MB, every 17 s |

Those are calculated. The last row writes each payment's bytes at most once more, and keeps at most twice the window in blocks. Versions 1 to 3 have no stubs, so their snapshots come at the same heights as before.

A signer with less than twice its reserve free now keeps only the bodies above its newer snapshot. If that snapshot is then damaged, it fetches from peers. A snapshot out of turn was rejected: a node that restarted from it would take all later ones at other heights than its peers, who could then not share the serving of one.

On real processes the same scene then ran its whole 480 s with no gap over 1.1 s, and a signer used at most 59 MiB (one run).

## Counts of blocks, at 20 blocks a second

| Count | Lasts | Verdict |
|---|---|---|
| A snapshot after 64 blocks at the least | 3.2 s | Sound: the time and the bytes above decide for any state that costs something |
| A snapshot after 2,000 at the most | 100 s | Sound: it bounds a replay, whose cost goes by blocks |
| A peer's snapshot is at most 4,000 blocks old | 200 s | Sound for 200 million accounts, whose snapshot takes 40 s to write. Too short from about twice that. |
| A million old heads | 14 hours | Sound: it bounds bytes, and the buckets have them all |
| `votes/recent`: 1,024 files of 16 blocks | 14 minutes | Sound: over the five minutes that its 256 MiB last at 5,000 a second |
| The window of refs, 4,096 blocks | 205 s | Safe, but a claim lapses that soon, and its wallet must read the account and sign again |
