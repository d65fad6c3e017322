# An unlisted gateway wrote a shared bucket's first manifest, and the listed gateway stopped archiving

**How it showed.** A listed and an unlisted gateway shared a bucket from a network's founding. In two runs of five the unlisted one wrote the first manifest. The listed one refused it, raised `archive_failing`, and archived nothing. Nothing was lost.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** An unlisted gateway keeps out of a bucket that others use, but it knew of others only from their manifests.

**Fix.** While a bucket has no manifest, a listed gateway writes the object `listed` into it, at its start and once a minute. An unlisted gateway looks for that object before it writes the first manifest.

**Test.** `TestAGatewayThatIsNotListedDoesNotWriteTheFirstManifestOfTheListedOnesBucket`.

**A flaw of that fix,** found by a second tester on real processes: the same happened in a bucket that was emptied, or to which both gateways moved at once. A listed gateway now claims the bucket whenever its name changes too,
and an unlisted one waits 6 s for that before the first manifest: `TestAGatewayThatIsNotListedKeepsOutOfTheListedOnesBucketOnceItIsEmptied`.

**A second flaw,** found by CI in the drill `reorg`: `listed` could be the first object in a new folder. The gateway then noted that the folder had held a bucket, found none of the names by which it knows one, and took it
for an unmounted disk for good. A folder is now noted only once it has such a name: `TestANewFolderStaysABucketWhateverIsPutThereFirst`.

**Cost.** A new object of one byte, and those 6 s. A bucket that an unlisted gateway has begun while no listed one was running on it is still that gateway's own, and the listed one's alarm says what to do.
