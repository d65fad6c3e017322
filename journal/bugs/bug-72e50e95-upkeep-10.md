# A rolling restart stopped payments beside a signer that nobody could dial

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Every signer's doctor said that nobody was missing, but gateways lost their quorum when one more signer stopped.

**Cause.** That of [upkeep-1](bug-72e50e95-upkeep-1.md).

**Fix.** The same.

**Test.** `TestASignerDialsAListedGatewayThatHasNotDialledIt`.

**Cost.** None more.
