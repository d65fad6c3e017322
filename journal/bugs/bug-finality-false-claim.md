# A stranger's false claim hid a block whose announcement was lost

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A stranger claimed a great height and never answered. The node then never asked its other peers whether it had missed a block.

**The cause.** Only an idle node probed its peers, and a claim that was never answered was never withdrawn.

**The fix.** A node also probes after a failure to fetch.

**The test.** `TestAStrangersFalseClaimDoesNotHideABlockWhoseAnnouncementWasLost`.

**What it cost.** Nothing.
