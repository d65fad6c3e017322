# The last balances left out a block that an unlisted gateway had confirmed

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Alice had 100 of 800, though a surviving signer held the block and had signed it.

**Cause.** That block was counted only if a listed gateway was lost.

**Fix.** It is always counted.

**Test.** `TestABlockThatOnlyALostGatewayMayHaveConfirmedIsCounted`.

**Cost.** A payment that was pending may have been made. The audit cannot see such a block.
