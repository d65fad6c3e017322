# One damaged manifest made a restarted gateway hold every old head in memory

**How it showed.** With the largest merged manifest damaged, a gateway that started kept 36 KB for each segment, which is 9 GB for a year.

**Cause.** It read each segment's manifest instead, and kept the 64 heads of each in its catalog.

**Fix.** The catalog keeps no heads of a manifest that it adopts. The cache has those in use.

**Test.** `TestADamagedMergedManifestDoesNotPutEveryHeadInMemory`.

**Cost.** One more read for the first use of a segment that is not merged yet. Such a start still reads the manifests one after another, which takes hours on an old chain, and the gateway is not ready meanwhile.
