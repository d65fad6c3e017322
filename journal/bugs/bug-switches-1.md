# Just after a change of signers, one that had lost its votes did not sit out

**Found by** a reviewer of commit 59b8f94.

**How it showed.** An honest signer signed two blocks at a new set's first height, and with one liar of four both got 75%.

**Cause.** The old set signs the switch block, and the new set answers. With their blocks gone, honest new signers truly answered 0. The signer took H+1 for long signed, and voted again.

**Fix.** While the tip is a block that changed the signers, H is at least the tip.

**Tests.** `TestASignerThatLostItsVotesSitsOutTheFirstBlockOfANewSet`, and `TestAWipedSignerSitsOutTheFirstBlockOfANewSet` in the simulator.

**Cost.** Such a signer sits out that one block, as it does at any other height.
