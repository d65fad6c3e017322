# A gateway that had joined by a snapshot left recent proofs out

**Found by** the outside check, as `attached`, after faults of gateways' disks.

**How it showed.** A payment from just below the snapshot was sent again with `proof=true`. The reply said `confirmed`, and had no receipt.

**Cause.** A gateway counts which blocks are recent by their heads, and stopped at the first head that it had skipped.

**Fix.** Such a block counts as empty, so the bound of 64 blocks still holds. Its proof comes from the bucket, as a receipt would. That costs at most a read of the bucket for each such reply, until 64 more blocks have come.

**Test.** `TestRecentTransfersComeWithTheirProofsThoughASnapshotSkippedTheirHeads`.
