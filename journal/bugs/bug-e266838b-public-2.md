# On a bucket that keeps versions, the tail stopped after ten days

**public-2. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Twelve days' delete markers made a listing of `tail/` take 23 s. The tail was never written again, and a restart of all nodes stopped the chain.

**Cause.** Each listing began at the folder's start and had 10 s, and writes waited for it.

**Fix.** Only the first listing begins there. Later ones, and the first if it fails, begin near the last segment. The old part is then listed in the background, with an hour's patience. Snapshots are listed from the oldest that is kept. A start on such a bucket takes 10 s longer. In the same change, a delete that finds nothing and the repeated end of an upload succeed, a proxy's own 404 is no lost object, and an endpoint with a path is refused.

**Tests.** `TestTheMarkersOfDeletedObjectsHoldUpNeitherTheTailNorAStart`, `TestARequestThatWasRepeatedOnItsWayStillSucceeds`, `TestAProxysOwnNotFoundIsNoWordOfAnObject`, `TestAListingBeginsAtItsStartAndAnEndpointHasNoPath`.
