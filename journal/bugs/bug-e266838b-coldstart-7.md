# Sixteen failed uploads hid every whole snapshot

**coldstart-7. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** After two minutes of full buckets, a restore found no snapshot, and stayed at block 127 of 2,785.

**Cause.** Each failed upload left a folder, and a listing read only the last 16 names. A server that keeps versions also lists deleted folders, to the same effect.

**Fix.** A listing goes on until it has found whole snapshots, and remembers the names that are of no use. A writer deletes its failed upload.

**Tests.** `TestNoNumberOfUnfinishedSnapshotsHidesAWholeOne`, `TestAnUploadThatFailsLeavesNothingBehind`.
