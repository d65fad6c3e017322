# A rolling restart onto empty `data` folders lost confirmed transfers

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** An operator followed the guide, one node at a time, and waited for the doctor each time. At the end no node had the transfers that were not yet final.

**Cause, fix, tests and cost** are those of [storage-1](bug-storage-1.md). A signer raises `history_gap` until it has fetched those blocks, and the doctor reports that alarm.
