# What a whole bucket is

**The problem.** One changed byte in a manifest stopped a restore for good ([backups-7](bugs/bug-e266838b-backups-7.md)), and cost `last-balances` every later payment ([backups-2](bugs/bug-e266838b-backups-2.md)). `bucket verify` passed buckets from which neither could recover.

## Options for lost heads

1. **Skip them by links.** It works on buckets that exist, and for a hole whose heads are gone. But links cover only final anchors. A chain also needs the roots over the skipped blocks, the certificate of any switch among them, and a later mandate. So alone it fails for the newest segments.
2. **A spare of each manifest.** It covers any one damaged object, saves the segment's transfers too, and touches no rule. But it is no help if both are lost, or before a keeper has written the spares of an old bucket.

Both were built, since each covers what the other misses. The spare is in a folder apart, so that losing a segment's folder spares its heads.

Only a node that is starting shortens the depth at which it believes links, and only to the depth that the least `trace_blocks` gives. At first that took a node at block 0, which [was too narrow](bugs/bug-e266838b-restores-3.md). A node that has caught up still waits for the heads of a forged anchor, and raises its alarms.

## One reader

Restores, the keeper's repairs, `last-balances` and `verify` get heads, snapshots, the bucket's end and the way past lost heads from `Backup`. `verify` still reads each manifest itself, since it must name an object that a spare would hide. It passes a hole that is given up only if a snapshot lies above it, and `Backup.Bridge` finds a way past any lost heads.

A test loses each object of a bucket in turn, and changes a bit in each. `last-balances` must reach the top unless the object is of the tail or is the genesis, and must then refuse while `verify` fails.

**Cost.** One more write for each segment, of about the size of its 64 heads. A keeper reads every spare once a day, at four a second. The note of the end is one small write in 10 s.

**Not covered.** A switch whose segment and spare are both lost, since only the base chain then has its certificate.
