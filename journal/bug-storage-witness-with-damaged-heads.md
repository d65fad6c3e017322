# A gateway with damaged heads let old disks replace a block that it had confirmed

**How it showed.** In a test, half of the signers came back on old disks, and the one that remembered was away. The gateway's disk was its own, but three bytes of one head were damaged.
The gateway counted as [a witness](bug-rules-1.md), named the block below the damage as its last, and the signers replaced a confirmed block. So they did when its file of heads was gone.

**Cause.** A gateway looked for heads above its tip only as far as the first that it could not read. And it did not notice when a snapshot was all that it had of its tip.

**Fix.** It now tells of the highest intact head on its disk, whatever lies between. If it has no head at or above its tip, it counts as missing until it has caught up, as an empty gateway does.

**Test.** `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewaysHeadsAreDamaged`.

**Cost.** After such damage, a cold start with a signer missing waits for that signer, or for operators.

Damage that takes only the last heads, above the newest snapshot, leaves a disk that looks whole, as a power cut does. That is the case of [a rolled-back image](bug-rules-1.md).
So whoever removes a gateway's file of heads deletes its `data/witness` too.
