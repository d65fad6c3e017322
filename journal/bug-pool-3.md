# A funded wallet could have an honest producer replaced, through a far gateway

**How it showed.** A wallet parked 262,000 transfers behind gaps at a gateway that was 215 ms away, gave the producer twins, and filled the gaps. Its next payment missed a block, and the gateway complained.

**Cause.** The parked transfers all became spare and were sent again, ahead of that payment. None confirmed, so blocks were not full, and the gateway held the payment's wait against the producer.

**Fix.** When a block takes transfers out of their runs without confirming them, the spare ones that were already waiting are excused 300 ms for each window of those, and one interval at most. Excuses do not add up, and what is owed gets none.

**Test.** The scene `far-gateway` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, and `TestVoidedTransfersExcuseOneIntervalAtMostAndNothingThatIsOwed`.

**Cost.** A hostile producer whose accomplice voids 170,000 transfers can delay that gateway's spare transfers by one more interval.
