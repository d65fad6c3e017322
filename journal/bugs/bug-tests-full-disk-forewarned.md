# The fault `full_disk` did not always make a signer's write fail

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `TestEveryRoleComesBackFromEveryFaultOfItsDisk` now and then waited in vain for its signer to stop. The signer had raised `disk_full`, and stayed up.

**Cause.** The fault also made the disk report no free space. A signer that sees that writes nothing, and [waits for room](bug-storage-6.md), which is right.
Since it keeps new base blocks in memory too, it stopped only if some other write happened to come.

**Fix.** The fault gives no warning, as a quota gives none. So every victim meets a failed write, which is what this test and the drill `corrupt` are for. Their limits and assertions are unchanged.

With `warns=true` the disk reports no free space, as it did before. The drills of overlapping faults play that, and so does `TestEveryRoleComesBackFromADiskThatReportsNoFreeSpace`.
