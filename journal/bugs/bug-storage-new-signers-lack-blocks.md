# A change of signers took effect before the new ones had the unarchived blocks

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A new signer started from a snapshot, and the switch was signed while it still lacked 256 blocks that were in no bucket. If the old signers were then
erased, only the gateways' disks had those transfers. Nothing but a sentence in the guide prevented that.

**Cause.** A new signer counted as ready once it was near the tip, whatever its gap.

**Fix.** A signer names the highest block that it is still fetching. A present signer that has that block does not count it as ready. So a switch waits until 70% of the new weight
has the blocks. A block that nobody can give holds nothing up, and nor does a signer with no room for it.

**Tests.** `TestASwitchWaitsUntilItsSignersHaveTheBlocksThatAreInNoBucket`, `TestANewSignerIsWaitedForOnlyWhileItLacksABlockThatCanBeGiven`.

**Cost.** A switch to signers that have only just started waits for that download: about 3 GB each on Bitcoin at 5,000 a second, by calculation, and more while gateways are not archiving.
`submit` may give up first, and is safe to run again. The reply to `0x5f` has one more field.
