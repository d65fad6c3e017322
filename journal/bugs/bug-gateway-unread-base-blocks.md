# A gateway that could not read an old base block answered as if it were on no fork

**How it showed.** While reads of the copy of the base chain gave EIO, `/v1/tenures` and `/v1/base` called sound base blocks orphaned.
The receipts of final transfers had the status `confirmed` and no settlement, and so had a bundle's blocks. The transfers themselves stayed `final`. A stream that was resumed from such a block began with a `reorg` that had not happened.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** A fork gives the same answer for a block that it lacks and for one that it cannot read.

**Fix.** A receipt or bundle of an anchored block is refused with `unavailable` if its anchor cannot be read. While the copy is being fetched again, so is a reply that would call a block
below the newest 64 orphaned, and a list of base blocks that goes that deep or may lack some. A resumed stream that would begin with a `reorg` ends instead.

**Tests.** `TestABaseBlockThatCannotBeReadIsNotCalledOrphanedNorItsAnchorAbsent` and `TestAResumedStreamHearsOfNoReorgBecauseItsBaseBlockCannotBeRead`.

**Cost.** Those requests must wait, or go to another gateway.

## A depth of 0

**Found by** a tester of the core, on real processes.

Final transfers and blocks were given a `depth` of 0 in that state. A plain SIGTERM was enough, since a gateway closes its files while its last replies are being made.
The depth is now worked out from what is in memory, and needs no read. The first test above checks it.

## A block with no anchor

**Found by** the same tester. A developer found the two cases in streams, reading the code.

In that state an anchored block was shown with no `anchor`, as after a reorg. A new stream opened with no `anchor` or `final` event, and one that had lagged by over 64 base blocks was told of a reorg that had not happened.
All three now get `unavailable`, which may be retried. The second test above checks each.

**Cost.** While the copy is unreadable, that gateway refuses old blocks, their pages of transfers, and streams that replay them.
