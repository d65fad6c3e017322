# One damaged manifest made a restarted gateway hold every old head in memory

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With the largest merged manifest damaged, a gateway that started kept 36 KB for each segment, which is 9 GB for a year.

**Cause.** It read each segment's manifest instead, and kept the 64 heads of each in its catalog.

**Fix.** The catalog keeps no heads of a manifest that it adopts. The cache has those in use. And each merged manifest is written twice, so that one damaged
object does not make a start read every segment's manifest in turn, which takes hours on an old chain.

**Test.** `TestADamagedMergedManifestDoesNotPutEveryHeadInMemory`.

**Cost.** One more read for the first use of a segment that is not merged yet. One more object for each merged index, and at a start one more read for each that is not there. Indexes that were merged
before this have no copy. If both are lost, the index is made again from every segment, and the gateway is not ready meanwhile.
