# One token from the future ended a client's reads for good

**Found by** a reviewer of commit 59b8f94.

**How it showed.** After one reply from a liar, every honest gateway said `behind` to every read, also after a restart with the saved token.

**Cause.** The client kept any token that was well formed. Neither its height nor its base work can be checked.

**Fix.** A gateway answers a read with no token only if it knows that it is current. So once a token is 10 s old, a call asks a gateway that has said `behind` for an account, with no token. An answer that is no older than what is proven replaces the token, for that gateway alone, so a liar cannot lower what the others are sent. A stream does the same, and if a current gateway lacks the block of its last event, it goes back to where the liar took over. This holds in Go and TypeScript, for calls with and without proofs.

**Test.** `TestATokenFromTheFutureCostsOneWaitAndEndsNoRead`, `TestCallsWithShortDeadlinesGetPastATokenFromTheFuture`, `TestATrueTokenIsNeverGivenUpForAnOlderState`, `TestAnEventFromTheFutureEndsNoStream`, and their twins in `replies.test.ts`.

**Cost.** A false height holds reads at the other gateways up for 10 s, and false work [holds some up for longer](bug-gateway-lost-base-node.md). An honest network pays nothing.

**A flaw of that fix.** Among honest gateways a stream could lose its place, and so miss or repeat transfers. Another call had raised the token, a current gateway said `behind` to that, and the stream took its own last event for false. It now goes back only if the gateway was sent no newer token than its own. `TestAStreamKeepsItsPlaceAtAGatewayThatOnlyLacksANewerToken` and its twin show it.
