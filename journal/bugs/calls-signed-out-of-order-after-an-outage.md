# After an outage, a wallet's oldest calls could sign last

`TestAfterAMinuteAtPeakWalletsThatCheckTheirStoresArePaidInTimeToo` failed once in CI, with a longest wait of 69.4 s against 65 s, in simulated time. The network was under rule version 3.

**Cause.** The history of the failed run showed that all 28 waits over 65 s were one sender's. Its wallet had opened in the outage, so its 17 batches waited for a recent proof, and all woke when that came.
They then took their nonces in whatever order their goroutines ran. The batch ordered at 19.3 s got nonces 252 to 261, after those of the batch ordered at 66.6 s. Nonces are confirmed in order, so it was paid in block 16, and not in block 10.
The batch ordered at 17.5 s was in block 10, at 76.6 s, but returned at 83.9 s. Postings of about one age share a request, and a gateway answers when all of a request is decided, so we take it to have waited for its neighbour. Three other misplaced batches each had such a neighbour.

**Fix.** A call that has been held up for longer than `Patience` lets the earlier calls sign first, in Go and in TypeScript. It waits one `Patience` at most for them, since one may be stuck on a receiver.
That was later made a fifth longer, because the earlier call may pause for half of one before it asks again: the test had failed about one time in a hundred. A whole half more held a sound payment up for 16 s behind stuck ones, where another test allows 15. So the figure lies between the two tests' demands, and an earlier call that gets its answer over 2.8 s late may still sign later.
Under rule version 4 payments have no order, and postings are already sent oldest first.

**Not chosen.** Having every call sign in order would let one slow read of a receiver delay all other calls, in calm too.

**A wrong guess.** The first block after an outage waits a little for a gateway that was cut off, and that was new. But the first block came 0.35 s after the partition ended.

The scene is now pinned to version 3, whose wallet it is about. Tests: `TestCallsThatWaitedOutAnOutageSignInTheOrderInWhichTheyWereMade`, and "calls that waited out an outage" in `outage.test.ts`, which tries TypeScript's line by itself.

## Two planted bugs that were caught only now and then

- "A request that begins late costs no credit" survived whenever a busy machine also read the connection late, which costs credit too. A new test gives a connection its waits directly.
- "A refused webhook leaves its line though no later one is taken" survived whenever four separate lines happened to deliver in order. The test now also requires that nothing was set aside.
