# Restored signers filled their disks with old history

**coldstart-8. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Every node lost `data` while one bucket of two was down. The signers fetched history from block 1 until they raised `disk_full`.

**Cause.** They skipped old blocks only on every keeper's word, and fetched until the very point at which they stop voting.

**Fix.** One keeper's manifests are enough to skip blocks that no signer has. That lets nobody drop a block. Old blocks also leave as much room as they take, besides twice the reserve, and old heads leave twice the reserve.

**Tests.** `TestASignerFetchesNoHistoryThatOneKeeperHasAndNoSignerHad`, `TestOldBlocksLeaveASignerAsMuchRoomAsTheyTake`.
