# A gateway with damaged heads let old disks replace a block that it had confirmed

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In a test, half of the signers came back on old disks, and the one that remembered was away. The gateway's disk was its own, but three bytes of one head were damaged.
The gateway counted as [a witness](bug-rules-1.md), named the block below the damage as its last, and the signers replaced a confirmed block. So they did when its file of heads was gone.

**Cause.** A gateway looked for heads above its tip only as far as the first that it could not read. And it did not notice when a snapshot was all that it had of its tip.

**Fix.** It now tells of the highest intact head on its disk, whatever lies between. If it has no head at or above its tip, it counts as missing until it has caught up, as an empty gateway does.

**Test.** `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewaysHeadsAreDamaged`.

**Cost.** After such damage, a cold start with a signer missing waits for that signer, or for operators.

**A flaw of that fix.** Damage that took only the last heads, above the newest snapshot, left a disk that looked whole, and a confirmed block was replaced again.
Nothing in a log can show that its end is missing. So `data/witness` now holds the gateway's highest height too, and a gateway with no head that high counts as missing.
The height is saved after the head, so a power cut never costs a witness, and before the chain shows the block, so it is never too low. The test above has this case too, and `TestATipIsAnnouncedAfterItsHeadIsSavedAndBeforeItIsShown` has that order.

That costs a gateway one more sync for each block, before it confirms and while it catches up. A disk that is rolled back as a whole takes the height with it: that is [still open](bug-rules-1.md).
