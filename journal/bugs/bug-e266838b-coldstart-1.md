# A keeper that started before its bucket was mounted never stood in

**coldstart-1. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** With stand-ins, no block came in 90 s, though two keepers of three had read their buckets.

**Cause.** The devices were compared once, at the start. And a signer never asked a keeper again that had read its bucket.

**Fix.** The devices are compared each time that the bucket gives its name, and a slow answer no longer counts as another device. While it lacks witnesses, a node asks each keeper again until that one can stand in.

**Tests.** `TestAKeeperStandsInThoughItsBucketIsMountedAfterItsStart`, `TestAKeeperStandsInOnceItsBucketIsOutsideWhateverItSaidBefore`.
