# A signer whose retention was lowered took the blocks that it had skipped for archived

**How it showed.** A signer with `retention = "all"` and a new disk took a snapshot. Before it had fetched the older blocks, it was restarted with `recent`. It never fetched them, though they were in no bucket.
It raised no `history_gap`, which tells an operator that the next disk may be replaced, and it told other signers that those blocks were archived.

**Found by** a tester of the signers, reading the code. A developer showed it in a test of the package.

**Cause.** The name of a signer's first file of bodies [says how far its blocks were released](bug-storage-1.md), so a new disk begins with an empty file for block 0. A signer that kept everything made no such file.

**Fix.** Every signer makes it.

**Tests.** `TestASignerWhoseRetentionIsLoweredStillFetchesWhatIsInNoBucket` and `TestASignerThatKeepsEverythingNotesThatNothingWasReleased`.

**What it leaves.** A disk that took its snapshot before this fix has no such file. Let its `history_gap` end before you lower its retention.
