# A few dropped batches silenced a gateway for 12 s

**Found by** a tester of the core, on real processes.

**How it showed.** The only listed gateway restarted, and was ready in 0.5 s. A gateway that is not listed, and that sent it 100 payments a second, then sent it nothing until 12 s later. Blocks flowed meanwhile, and were empty.

**Cause.** A sponsor is linked before it has caught up, and dropped batches in that time with no answer. The sender gave up on the oldest after 1.5 s, and doubled its wait for each of the others.
While it waited for any of them it sent nothing, though the sponsor had answered every later batch.

**Fix.** A gateway that does not pass a peer's transfers on answers each batch as full, so the peer sends it again after the next block. And batches that a later one has overtaken no longer keep the sender from trying again.
The second part also covers a producer that has dropped a few.

**Test.** `TestAPaymentGoesOnSoonAfterASponsorThatWasCatchingUpIsReady` and `TestSeveralLostFramesDoNotSilenceAProducerThatHasAnsweredSince`.

**Cost.** A sponsor that is catching up is sent the waiting transfers once for each block.
