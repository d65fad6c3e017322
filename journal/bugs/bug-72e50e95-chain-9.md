# A gateway with no base node said `anchored` after a reorg

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** 15 s after a reorg had dropped an anchor, `wait=anchored` still succeeded there, with no mark.

**Cause.** A status was refused only if signers gave a higher one.

**Fix.** It is refused too if the signers that have read further lack its anchor. Streams then end.

**Test.** `TestAGatewayThatLagsOnTheBaseChainShowsNoAnchorThatSignersHaveLost`.

**Cost.** That of [chain-3](bug-72e50e95-chain-3.md).
