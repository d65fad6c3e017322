# After a minute of failed turns, a lost lock stopped the chain

stalls-2, and the simulator's seed 4000680016507. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With quick blocks, a locked block was lost with its producer, and the other producer was silent for 100 s. It was then honest, yet made no block in 120 s.

**Cause.** Failed turns stretched all of the producer's wait, and only a part of the signers'. At eight times the slack it needed 5.4 s, and had 5.25.

**Fix.** Its waits are now [a share of the least patience that signers may have](../one-deadline-for-a-first-proposal.md). The formulas in `open`, `proposeAt` and `gatheredAt` are gone.

**Test.** `TestAnHonestProducerProposesBeforeSignersGiveUpOnIt`.
