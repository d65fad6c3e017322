# A region that lacked a chunk asked the producer all at once

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `TestEveryoneGetsEveryChunkInOrderWithinTheBudgetOfBytes` failed 4 runs in 1,440, with 200 signers and 30% of them bad. The producer sent up to 22 copies of a small stream, where 20 are allowed.

**Cause.** Every signer's sixth ask goes to the producer, and each has an assured share of its repairs. When a chunk had missed a whole region, the producer sent it to everybody there.

**Fix.** In a set of over 64 signers, only about 64 would ask the producer then. The others ask another signer, and get the chunk from a neighbour soon after.

**Test.** The same one. Relays and repairs are drawn by lot, so the fix makes the excess rare, and not impossible: in 470 runs one signer got 26 chunks' worth of bytes, where 30 are allowed.
The test now fixes the lots, with its limits unchanged. **That keeps it from failing by chance, and mends nothing:** on other lots [a signer does get more than its budget](bug-relay-asks-of-forgers.md).
The producer's held in all of 7,600 runs, at 18 copies or fewer. Real nodes draw as before.

**Cost.** In a large set, a chunk that only the producer has takes one more step to reach most signers. With 200 signers and the lightest 30% mute, a block's median time to a quorum is now 314 ms, and was 238 ms at 59b8f94.

**Today** blocks spread in stripes. `TestNobodyCanHaveMoreOfTheProducerThanItsOwnParcelsOnce` bounds what a producer sends on request.
