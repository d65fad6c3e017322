# A signer took a lost first file of blocks for archived

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** With no keepers, a signer lost its oldest file of blocks. It fetched nothing, and its doctor passed. The other signer got a new disk, and blocks 1 to 31 were nowhere.
- **Cause:** The name of the first file was the only record of what had been released, so a loss looked like a release. So did the loss of the empty file that marked an open gap.
- **Fix:** The record is a file of its own, `chain/released.HEIGHT`, written before any block goes. Without it nothing counts as released. The height is in the name, because a signer with no byte free must be able to write it in order to drop blocks.
- **Test:** `TestASignerDoesNotTakeALostFileOfBlocksForArchived`, and `TestASignerOfFormat2StillKnowsWhichBlocksItDropped` for the migration.
- **Cost:** `data` is now of format 3, which earlier releases refuse. One more synced file for each drop.

The migration takes the first file's name once, so it cannot see a loss from before the upgrade. To count nothing as released would, but every signer would then fetch all history if a keeper was away, or if the keepers shared a bucket, and full signers stop payments. An operator who suspects such a loss can delete the record.
