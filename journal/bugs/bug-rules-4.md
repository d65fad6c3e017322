# A signer that sat out a switch block had to sit out again

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One of four signers was wiped, and the block that it sat out was a switch to three signers. It went back to `asking`, and the other two were no quorum.

**Cause.** `changeSigners` began recovery again before `recover` had seen that H+1 was signed.

**Fix.** If the old set's answers and the anchors all end below the switch block, that block was signed after the node started, so recovery ends there. That also holds for a
node that was still catching up.

A signer that still lacked those answers passed for ready in [the check before a switch](bug-operators-4.md), and the new set then stopped for want of its vote. Now it does not.
And one signer could hold its answer back until the switch block was decided, with the same result. So a signer that lost its votes takes no more answers once it has a quorum's, and all the witnesses that it needs.

**Tests.** `TestASwitchWaitsForASignerThatHasLostItsVotesAndHasNoAnswers`, `TestAnAnswerThatIsHeldBackUntilTheSwitchBlockMakesNoHeirSitOutAnother`,
`TestASignerThatSatOutASwitchBlockVotesInTheNewSet`, `TestASignerThatLostItsVotesBeforeASwitchBlockWasSignedNeedNotSitOutAnother`, and a scenario in the simulator.

**Cost.** None.
