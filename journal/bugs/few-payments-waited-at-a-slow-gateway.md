# A wallet with a few payments open waited twice as long at a slow gateway

- **Who found it:** a loop of `TestInSimulatedTimeHalfWorkingGatewaysMakeNoPaymentLate`, which failed 3 times in 27, at a6a32654 and after.
- **How it showed:** at a gateway whose syncs took 300 ms, the payments of the load's two busiest accounts waited up to 2.15 s. All others went to a second gateway after about 1 s.
- **Cause:** the product's. No payment was hedged while its gateway had just confirmed another of the sender's. That is meant for a sender whose own backlog makes it late, or whose transfer waits for earlier nonces. But it held too for one with two transfers open, whose earlier one had only just come through a slow gateway.
- **Fix:** it holds only if the confirmed transfer was ordered later than the late one, or if the sender has over 16 open, which is also where a batch counts as dear to send twice. With the count alone, `TestASenderThatIsBeingServedStaysThoughOneOfItsWaitsRunsOut` rightly failed. Both clients and the load have that. The ration of hedges is as before. A wrong guess was to look again as soon as the hold lapses: by the two records, that would still have given 1.6 and 1.9 s.
- **Test:** `TestOnlyABusySenderWaitsForAGatewayThatHasJustServedIt`, and its twin in TypeScript. The drill is unchanged. In 18 runs its longest wait was then 1.00 to 1.18 s, against a limit of 1.5 s for the p99. Before, it was 1.05 to 2.16 s.
