# After a minute of failed turns, one signer with a hung disk stopped the chain

stalls-3. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With quick blocks, one producer made bad blocks, and the other was silent for 100 s. One signer stayed connected and reported nothing. No block came in 120 s and 98 rungs.

**Cause.** The honest producer waited 2.4 s for that signer's report, and the others gave up on it after 2.25.

**Fix.** The wait grows only after the producer has missed a lock, and [always ends within the signers' patience](../one-deadline-for-a-first-proposal.md).

**Test.** `TestAnHonestProducerProposesBeforeSignersGiveUpOnIt`, in which one signer never reports.
