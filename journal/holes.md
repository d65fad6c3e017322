# Holes in history

**The problem.** A reviewer let a bucket fail over to a replica that lacked its newest segments. The archive took segments only in order, so it never took
another. To keep signers' disks from filling, its gateway then claimed custody of what was on its own disk, and signers dropped those blocks. A second lost disk took a
payment that had been confirmed long after the first loss. [The guide](../docs/operate/archive.md#holes) says what happens now.

**Options,** weighed on paper. Only the last was built.

| | Why not |
|---|---|
| A catalog with gaps | Segments are checked against one history root, which needs every segment's root. Blocks before a gap could be neither checked nor proven to a later header. |
| A marker for each hole, written once an operator declares it | Signers' disks fill until somebody acts, and a segment that lacks one block loses the other 63. |
| **Write every segment, with all its heads and whatever transfers there are** | |

Heads are small, and every node keeps them. With them the catalog stays unbroken, so checking, proofs, tenures and pruning needed no new case. A gap became damage like
any other: the sealer writes what the disk has and never waits for a peer, and one repairer fetches whatever a segment lacks. A declaration is then only
a matter of alarms and of what clients are told, so a wrong one cannot lose anything.

A partial manifest is named after the blocks that it lacks. Under the usual name, a bucket that said "no such object" once could have had a gateway overwrite a whole segment
with an empty one. Indexes are not merged across a hole, because filling it would mean merging terabytes again.

**The price** is that a hole whose heads nobody has still stops the archive. That takes the loss of every bucket, and of every node that is older than the hole. Signers then keep
their blocks, so nothing more is lost. We sketched an archive that begins at a later height, and left it: it must grow downwards when a copy turns up.

**Custody.** A gateway used to vouch for any segment whose manifest it had seen. It now vouches only for what it has read back, and names its holes. A signer stops at a hole only if it has
a block that would fill it. A fixed id in each bucket would have made a copy pass for its original, and copying is how a second bucket is started. So a gateway renames its bucket at
every start. Counting a shared bucket as the furthest of its gateways would let one liar name an honest gateway's bucket and release everything, so it still takes two gateways' word.

**Pruning** shared a loop with repair, and a repair that asked 200 peers in vain was always due again. They are now two tasks. The same pattern held up merging, where the smallest merge
was always tried first even if one of its inputs could not be mended. A merge now passes over such runs.

## A bucket that is hostile, hung or far away

A manifest's signature came last, so the whole object was read before anything was checked. With a 2 GiB object a gateway held 2,095 MiB. The signature now comes first and covers
the length, and the same gateway holds 47 MiB. A system call on a hung mount cannot be cancelled, so every request runs in a goroutine that its caller can leave behind.

All of the archive's tests had used a bucket that answers at once, which hid three reads in a row. They now run in simulated time with 30 ms for each request.

- A history read its indexes one after another. It now reads them side by side, in four round trips at any age.
- A statement listed every tenure, and read a manifest for each. It now asks only for its own account's, since its period began, and the index has a key for that. On a chain of 14,000 blocks
  with a replaced gateway, a statement of the last five seconds had failed after 40 s, and now takes 26 ms.
- A bundle read a whole block for each receipt. The pages that it has already read hold every hash that it needs.

[The performance page](measurements.md#a-bucket-30-ms-away) has the figures for an aged archive.
