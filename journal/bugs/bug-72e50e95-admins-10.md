# A keeper with a slow bucket vouched for nothing, with no alarm

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** With reads of 3.2 s, signers dropped no block, and the keeper's doctor passed.
- **Cause:** A bucket's name is good for 3 s from the start of its read.
- **Fix:** `archive_failing` is raised once those reads have each taken over 2.75 s for 10 s.
- **Test:** `TestABucketTooSlowToVouchForRaisesAnAlarm`.
- **Cost:** Signers still drop nothing meanwhile. A name that lived longer could make one bucket pass for two.
