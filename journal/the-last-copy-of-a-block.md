# The last copy of a block may be in `votes`

**The problem.** Custody counted only `data`. After an outage of the buckets and a loss of every `data`, the signers' `votes` had the only copies. A restore skipped them, and the signers deleted them ([backups-1](bugs/bug-e266838b-backups-1.md)). The folder also covered only five minutes at the peak ([coldstart-6](bugs/bug-e266838b-coldstart-6.md)).

## Options for the restore

1. **Count `votes` as a copy.** Signers serve it at any height, and keep it for a keeper's hole. Chosen. In the case that showed the bug, all 55 sampled payments were served, where 70 to 92% had been lost.
2. **Also write a snapshot only above whole blocks.** That was the plan, and it was dropped on reflection, without a run. With the first option nothing passes over a copy, so the early snapshot harms nothing. And it helps: if `votes` has overflowed, that snapshot has the only record of the balances. A keeper that waits for lost heads would also write no snapshot for good.

## Options for the room

1. **A setting for the limit.** The default would still be wrong for somebody.
2. **Stop payments when `votes` is full.** Confirmations would then wait for buckets, though every signer's `data` has the blocks.
3. **Use the disk, and raise an alarm at half.** Chosen. On 16 MB, `votes` now covered all of an outage of 40 s at 1,000 a second, where it had covered 14 s.

`votes` often shares a disk with `data`. So it leaves a quarter free, or 16 GiB, which is at least twice the signer's reserve. As `data` grows, `votes` shrinks, so a signer is full no sooner than before.

**Cost.** While any keeper lags, a signer holds each block twice, and a shared disk is half full sooner. A folder with two million blocks has 131,000 files, so it is looked through only when the disk is short, and for the alarm in at most 1% of the time. A signer that comes back with old `votes` and no `data` drops nothing until the keepers have read those old blocks back.
