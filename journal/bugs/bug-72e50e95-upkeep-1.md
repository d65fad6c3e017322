# A forced change to signers that nobody could dial stopped payments

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Blocks flowed, but no gateway was vouched for, so nobody could pay or undo the change.

**Cause.** The new signers had dialled the others, and so seemed ready. But only gateways dialled between the two roles.

**Fix.** A signer dials a listed gateway that has had no link for 10 s.

**Test.** `TestASignerDialsAListedGatewayThatHasNotDialledIt`.

**Cost.** Every signer keeps dialling a dead gateway, as producers do.

**A second look,** by a model that tried to break this fix. A gateway that the signer's config named with no address, or an old one, was still not dialled. It is now, and the same test shows it.

**What is left.** If neither side can be dialled, the signer still counts as ready. It cannot tell that from gateways that are all dead, when it must count as ready for the change that replaces them. And its `Condition` has no room for a new field that earlier nodes would accept. `TestASignerThatNoListedGatewayReachesDoesNotCountAsReady` is expected to fail.
