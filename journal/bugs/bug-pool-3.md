# A funded wallet could have an honest producer replaced, through a far gateway

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A wallet parked 262,000 transfers behind gaps at a gateway that was 215 ms away, gave the producer twins, and filled the gaps. Its next payment missed a block, and the gateway complained.

**Cause.** The parked transfers all became spare and were sent again, ahead of that payment. None confirmed, so blocks were not full, and the gateway held the payment's wait against the producer.

**Fix.** When a block takes transfers out of their runs without confirming them, the spare ones that were already waiting are excused 300 ms for each window of those. What is owed gets no excuse. At first the excuse was one interval at most, and excuses did not add up; the next sections changed that.

**Test.** The scene `far-gateway` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, and `TestVoidedTransfersExcuseOneIntervalAtMostAndNothingThatIsOwed`.

**Cost.** A hostile producer whose accomplice voids 170,000 transfers can delay that gateway's spare transfers by one more interval.

## Twins in several blocks

**How it showed.** The same wallet used six accounts and 390,000 transfers, and gave the producer each twin just before that account's turn on the link. At a round trip of 215 ms the gateway held 3.9 s against an honest producer, and at 300 ms up to 6 s.

**Cause.** The link was busy for longer than one interval, and each block's excuse replaced the last.

**Fix.** A spare transfer is excused for all that has been voided since it became executable, up to 3 s. The limit of one interval stays while over an interval's promise of clients, 10,000 by default, have spare transfers.
With fewer, an address's first transfer is owed within an interval, and what is owed gets no excuse. So a hostile producer can hold that one up for no longer than before.

**Test.** `TestTransfersThatAreVoidedInSeveralBlocksGiveNoCauseAgainstAnHonestProducer`.

**Cost.** A hostile producer whose accomplice voids 250,000 transfers can delay an address's other spare transfers by 3 s, where it was 2 s.

## The excuse was too long

**How it showed.** At first the excuse grew to what an outbox holds, which is 6.4 s. A hostile producer's accomplice could then keep an address that has several payments, such as a carrier's, from being owed.
The gateway had cause only after 10 s, where it had been 5.5 s and the target is 8 s.

**Fix.** The excuse is 3 s at most, or an interval and a half if blocks are slower than 2 s. So the gateway has cause at 6.5 s, which leaves 1.5 s for the hand-off. We timed the cause in an outbox alone, and not the payment.

An honest producer needs no more than that against deep queues, since those get only three quarters of an outbox. We played 390,000 voided transfers with the seals at ten different moments.
The longest wait was 5 s at a round trip of 215 ms, and 6 s at 300 ms. That leaves out the time to sign a block.

**Test.** `TestVoidedTransfersHoldUpNoAddressForOverEightSeconds`.

**Cost.** The second attack below, which the longer excuse covered. It costs a turn, and the longer excuse cost wallets their target.

## What is still open

A hostile producer can acknowledge as slowly as a far one, so a gateway cannot tell its accomplice from a stranger who attacks an honest producer. Each limit on the excuse therefore leaves an attack that costs an honest producer its turn.
Each has a test that is expected to fail.

- A stranger with over 10,000 addresses is held to one interval: `TestAStrangerWithManyAddressesGivesNoCauseAgainstAnHonestProducer`.
- A stranger with about 70 funded accounts can fill the rest of the outbox with shallow queues. With 455,000 voided at a round trip of 300 ms, a payment that just missed a seal waited up to 6.8 s:
  `TestAStrangerWhoVoidsAWholeOutboxGivesNoCauseAgainstAnHonestProducer`.

With the limit of one interval for all, a stranger needs only one address and six accounts. A cure might be to share the link among clients, so that nothing waits behind another's queue. We have not built that.

On a second look, sharing among clients would not do: in the second test the payment and the queues come from one address. The link would have to go round the *senders*, so that every twin is forced into the first block.
That needs a place in each sender's queue for each forwarder, which today has three cursors in all. Sending each queue's first 1,024 ahead of the rest is cheap, but only raises the price to some 450 accounts. Neither was built.
