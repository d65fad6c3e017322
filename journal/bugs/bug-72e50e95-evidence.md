# A damaged gateway's evidence convicted nobody

**Found by** a test that walks every route of a gateway whose disk fails. It was not run on real processes.

**How it showed.** `/v1/evidence` gave a false mandate with an empty `convicted`, or without the true ranking's hash.

**Cause.** A failed read of a signer set, a head or a base block was taken for there being none.

**Fix.** The route answers `unavailable` until the damage is mended. So it does for a rival.

**Test.** `TestEveryRouteOfADamagedGatewayIsRightOrSaysToAskAgain`, `TestARivalIsNotShownToConvictNobodyBecauseTheOwnBlockCannotBeRead`.

**Cost.** Meanwhile that gateway lists no evidence at all.
