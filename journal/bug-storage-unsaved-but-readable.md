# What could be read back was taken for saved

**How it showed.** On real processes and ext4, writes failed for a moment on every node but the producer. They stopped, were restarted without a reboot, and confirmed the block whose sync had failed.
A power cut then took it from all of them, and the producer had lost its `data`. 237 confirmed payments were gone.

The same mistake was in two other places. When each write of a gateway to a folder bucket was failed in turn, on a simulated disk, it sometimes vouched for a segment that a power loss then took.
And a snapshot took over the keys of one that had failed, and did not write those that it could read.
A client's file of payments had it too, as was found by reading: opened again after a failed sync, it showed a line that a power loss would take, so a payment could be made twice.

**Cause.** Each took a successful read as proof of a successful write. Once a sync has failed, Linux goes on showing the pages and counts them as clean, so the sync at the next start saved nothing.
A manifest whose folder was not synced was adopted at the next try, as if another gateway had written it.

**Fix.**

- A log that opens copies its last file, and the one that was changed last, and renames the copy into place. A new file has new blocks on the disk, and owes nothing to what the failure left of the old ones.
  With no room for the copy, it writes the file again in place.
- A snapshot takes over only the keys of one that was completed.
- A gateway syncs a segment's folder, and those above it, before it vouches for the segment or drops its own copy.
- The Go and TypeScript clients cut off the lines whose sync failed. Those were never sent.

The vote journal already wrote its value afresh at each start. What the copy of the base chain loses in this way is fetched again.

**Tests.** `TestARecordWhoseSyncFailedIsSavedBeforeARestartShowsIt`, `TestASnapshotTakesOverNoKeysFromOneThatWasNotCompleted`, `TestWhatIsVouchedForSurvivesAPowerLossWhicheverWriteFailed`,
`TestALineWhoseSyncFailedIsTakenBack`, and "takes back a stored line whose sync failed".

**Cost.** Each start writes up to 32 blocks again, or 64 after a repair: by calculation about 50 MB at 5,000 transfers a second. On a full disk that never writes in place, such as ZFS, a node needs that much room to start.
A snapshot after one that was cut short writes all its keys.
A gateway makes a few more syncs for each 64 blocks.

**Limit.** A client that is killed during the very sync that fails cuts nothing off. Its disk has then lost a write, and the payment's record is safe only until the next power loss.
A copy at each opening would mend that, but a TypeScript client whose lock had lapsed could then write to the old file unnoticed, and pay twice on a sound disk.
