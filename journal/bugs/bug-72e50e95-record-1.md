# A gateway that was cut off gave an old `/v1/currencies` as the present

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it showed.** 50,000 pesos were issued through another gateway. Ten seconds later this one still gave the old circulation, with no mark.

**Cause.** Each handler must ask whether signers vouch for the gateway. This one did not, and the test's list of routes was written by hand.

**Fix.** It asks. A test now takes the routes from the API's description, so a new one is held to the rule unless it is excused by name. The lists of evidence and of hand-offs are excused: they tell only what this gateway saw, and operators need them in an outage.

**Test.** `TestNoRouteAnswersForABlockThatTheGatewayMayLack`.

**Cost.** Without a quorum the route needs `allow_stale=true`. With no token it waits for a round trip to the signers.
