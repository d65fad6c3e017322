# An unlisted gateway wrote into the bucket of a keeper that was down

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** Both stopped for an upgrade. The keeper came back 35 s later, refused the other's manifests, and archived no more.
- **Cause:** The fix of [operators-1](bug-72e50e95-operators-1.md) took silence for proof that a bucket is a copy.
- **Fix:** Every listed gateway must also say that it has a bucket of another name, or none. Until then the gateway writes no manifest, and its alarm names the one that it waits for. To have keepers overwrite strangers' manifests would hurt a newly listed gateway of which a keeper has yet to learn.
- **Since replaced:** That left a partner waiting for any listed gateway that was down. It now writes as [a guest](../a-whole-backup.md#guests), and asks nobody.
- **Test:** `TestAGuestArchivesInItsOwnFolderWithoutHearingFromAnyListedGateway`.
