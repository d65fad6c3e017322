# What could be read back was taken for saved

**How it showed.** Each write of a gateway to a folder bucket was failed in turn, and the power was then cut. After some of those failures the gateway had vouched for a segment that the
power loss took. And after a failed sync of a block, a node that was restarted without a reboot found the block on its disk, though Linux would never save it. A signer then votes for it.
Both were shown on simulated disks. A journaling file system makes the first unlikely, since any later sync saves all earlier names.

**Cause.** Both took a successful read as proof of a successful write. A manifest whose folder was not synced was adopted at the next try, as if another gateway had written it.
A log synced its last file at a start, but Linux counts pages as clean once their sync has failed.

**Fix.** A gateway syncs a segment's folder, and those above it, before it vouches for the segment or drops its own copy. A log overwrites with zeros the records whose sync failed,
so the node fetches and writes them again. The vote journal already wrote its value afresh at each start.

**Tests.** `TestWhatIsVouchedForSurvivesAPowerLossWhicheverWriteFailed`, `TestNoRestartFindsARecordWhoseSyncFailed`.

**Cost.** A few syncs of folders for each 64 blocks.

**Limit.** If the disk refuses the zeros too, or the node is killed before it writes them, one node's copy of that block is still unsaved. That is a damaged disk, which peers mend.
