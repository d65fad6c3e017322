# A funded wallet could have an honest producer replaced, through a far gateway

**How it showed.** A wallet parked 262,000 transfers behind gaps at a gateway that was 215 ms away, gave the producer twins, and filled the gaps. Its next payment missed a block, and the gateway complained.

**Cause.** The parked transfers all became spare and were sent again, ahead of that payment. None confirmed, so blocks were not full, and the gateway held the payment's wait against the producer.

**Fix.** When a block takes transfers out of their runs without confirming them, the spare ones that were already waiting are excused 300 ms for each window of those, and one interval at most. Excuses do not add up, and what is owed gets none.

**Test.** The scene `far-gateway` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, and `TestVoidedTransfersExcuseOneIntervalAtMostAndNothingThatIsOwed`.

**Cost.** A hostile producer whose accomplice voids 170,000 transfers can delay that gateway's spare transfers by one more interval.

## Twins in several blocks

**How it showed.** The same wallet used six accounts and 390,000 transfers, and gave the producer each twin just before that account's turn on the link. At a round trip of 215 ms the gateway held 3.9 s against an honest producer, and at 300 ms up to 6 s.

**Cause.** The link was busy for longer than one interval, and each block's excuse replaced the last.

**Fix.** A spare transfer is excused for all that has been voided since it became executable, up to what an outbox holds. The limit of one interval stays while over an interval's promise of clients, 10,000 by default, have spare transfers.
With fewer, an address's first transfer is owed within an interval, and what is owed gets no excuse. So a hostile producer can hold that one up for no longer than before.

**Test.** `TestTransfersThatAreVoidedInSeveralBlocksGiveNoCauseAgainstAnHonestProducer`.

**Cost.** A hostile producer whose accomplice voids a whole outbox can delay an address's other spare transfers by 6.4 s, where it was 2 s.

## What is still open

A hostile producer can acknowledge as slowly as a far one, so a gateway cannot tell its accomplice from a stranger who attacks an honest producer. Each side of the limit therefore leaves one attack, and each has a test that is expected to fail.

- A stranger with over 10,000 addresses is held to the old limit, and so can still cost an honest producer its turn: `TestAStrangerWithManyAddressesGivesNoCauseAgainstAnHonestProducer`.
- An accomplice with fewer can keep an address that has several payments, such as a carrier's, from being owed. The gateway then has cause only after 10 s, where it was 5.5 s and the target is 8 s: `TestVoidedTransfersHoldUpNoAddressForOverEightSeconds`.
  Full blocks could always do that, but they cost fees.

We ran both with the limit of one interval for all. The second then passes, and a stranger needs only one address for the first. A cure for both might be to share the link among clients, so that nothing waits behind another's queue. We have not built that.
