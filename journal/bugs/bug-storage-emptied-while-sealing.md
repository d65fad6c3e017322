# A gateway vouched for a segment that its emptied bucket had lost

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A bucket was emptied after a segment's blocks were written, and before its manifest. The gateway noticed, and gave the bucket a new name. It then
finished the segment and vouched for it, so signers could drop blocks that were in no bucket.

**Cause.** A new name made the gateway forget what it had read back, but not what it was in the middle of writing or checking. Its first name made it forget nothing.

**Fix.** A segment counts as read back only if the bucket had one name from its first object to its last.

**Test.** `TestABucketThatIsEmptiedInTheMiddleOfASegmentIsNotVouchedFor`.

**Cost.** A segment that is under way when a gateway starts on the bucket is read once more before it is vouched for.
