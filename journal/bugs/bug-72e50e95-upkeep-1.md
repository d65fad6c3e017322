# A forced change to signers that nobody could dial stopped payments

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** Blocks flowed, but no gateway was vouched for, so nobody could pay or undo the change.

**Cause.** The new signers had dialled the others, and so seemed ready. But only gateways dialled between the two roles.

**Fix.** A signer dials a listed gateway that has had no link for 10 s.

**Test.** `TestASignerDialsAListedGatewayThatHasNotDialledIt`.

**Cost.** Every signer keeps dialling a dead gateway, as producers do.

**A second look,** by a model that tried to break this fix. A gateway that the signer's config named with no address, or an old one, was still not dialled. It is now, and the same test shows it.

**If neither side can be dialled,** the signer still counted as ready. Now each asking signer also asks whether it has a link to a listed gateway, and does not count it for a change of signers if not. An asker with no gateway of its own skips the question, so dead gateways can still be replaced. The question is a call of its own, since 792f9efc refuses a longer `Condition`; a node that does not know the call counts as before. It goes beside the other call: asked after it, the second round trip let a hostile producer keep a switch out. A listed gateway that holds the offer dials the next signers, or one that does not listen would hold every change up.

`TestASignerThatNoListedGatewayReachesDoesNotCountAsReady` now asks through another signer's book of offers. It used to read the signer's own `Unfit`, which must stay ready while all gateways are dead.
