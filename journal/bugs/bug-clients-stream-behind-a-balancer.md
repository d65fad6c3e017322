# Behind a load balancer, a stream missed or repeated transfers

**Found by** a tester of the clients, on real processes.

**How it showed.** Two honest gateways shared one address, and one had lost its base node. Go and TypeScript streams were cut for 12 s, during payments of 1, 2, 3 and 4.
Those that had begun at the newest block gave 1, 2 and 4. Those that had begun at block 1 gave 1, 2, 1, 2, 3 and 4.

**Cause.** The fix of [clients-12](bug-clients-12.md). If a gateway proved current and then said `behind`, the client concluded that its last event had been a lie, and went back to where that stream had begun.
But the balancer had sent the two requests to different gateways.

**Fix.** The client goes back only if the current gateway's own token is below the last event's block, which the event's id names. That is one reply, so no balancer can split it.

**Test.** `TestAStreamKeepsItsPlaceBehindALoadBalancer`, and its twin in `replies.test.ts`. `TestAnEventsIDNamesItsBlock` holds the clients' reading of an id to the gateway.
The stand-in gateways of the older tests now write places as real ones do.

**Cost.** The clients now depend on the form of an event's id.
