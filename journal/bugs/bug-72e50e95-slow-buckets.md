# A bucket's deadline cut off requests that were getting on

- **Found by** drills on a busy machine, and reading.
- **How it showed:** Healthy gateways raised `archive_failing` ([the drills](../drills-that-failed-by-chance.md)).
- **Cause:** One limit of 10 s covered all the syncs of a write, of which there can be ten. An object for S3 had to go at 256 KiB a second, or be sent again from its start.
- **Fix:** A request is never cut off within 10 s of a sync, or of moving 256 KiB.
- **Test:** `TestARequestThatGetsOnIsNotCutOff`.
- **Cost:** A server can hold a large object ten times as long with no alarm. One sync that takes over 10 s still raises it.
