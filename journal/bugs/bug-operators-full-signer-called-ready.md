# A signer with a full disk was called ready

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Four signers of a network founded by hand kept `data` on disks of 48 MB, which a dead gateway filled. Blocks stopped, as they should. But a signer's `/readyz`
answered 200, and every doctor said "100.0% of the weight is ready to sign. Nobody is missing". At a gateway it blamed the network or the producers.
By the same count, a rolling restart beside one full signer would stop the chain, though the doctor showed a margin.

**Cause.** A signer's account of itself did not say that it was full, and readiness did not look.

**Fix.** The account says so. The doctor counts such a signer as missing and says why, and its `/readyz` answers `disk_full`. `submit` still counts it as ready, since it votes on a change.

Its own metrics and `/state` counted it as voting too, and now do not. Other nodes stop counting it five blocks after its last vote. While no block is made their margin stays as it was, and the doctor must be asked.

**Test.** `TestASignerWithAFullDiskIsNoPartOfTheMargin`, `TestASignerThatFilledFirstStillHelpsToUnlistADeadGateway`.

**Cost.** The reply to a roll call has one more byte, so all nodes and the command must be upgraded together.
