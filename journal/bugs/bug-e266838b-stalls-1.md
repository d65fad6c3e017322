# After a power cut, the surviving producer was deposed in every turn

stalls-1, and three seeds of K1. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With quick blocks, one signer locked on a block that was then lost, and told only the standby producer. After a power cut there was no block in 120 s and 140 rungs. A lying signer could do the same, as in the simulator's seeds 4000680036464 and 4000680036112.

**Cause.** The producer waited 0.675 of the slack for that block. Signers that did not know its certificate gave up after 0.5.

**Fix.** The producer shows them the certificate while it waits, and both sides take their deadlines from [one function](../one-deadline-for-a-first-proposal.md). It no longer waits for a lock that the tip has overtaken.

**Tests.** `TestAnHonestProducerProposesBeforeSignersGiveUpOnIt`, and the seeds in `TestEverySeedThatOnceFailed`.
