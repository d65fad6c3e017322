# A signer of any weight could have an honest producer convicted for good

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A switch added a signer whose descriptor had its own vote key and an honest producer's node key. It voted twice, and every node passed that producer over
for good. The other standing producer then censored: a payment that took 3.9 s was unpaid 150 blocks later.

**Cause.** Convictions were kept by node key, whatever the offence, and nothing proves that a signer holds its node key.

**Fix.** Only two proposals, which the node key itself signs, pass a producer over. Evidence of two proposals is kept even if a double vote is already known.
`propose`, `approve` and `submit` also refuse a change after which a signer has the key of a standing producer or a listed gateway. `quillway genesis` already refused two
descriptors with one key, whatever their roles. A genesis that is edited by hand gains nothing now.

**Test.** `TestOnlyTwoProposalsPassAProducerOver`, `TestNoSignerIsProposedWithTheKeyOfAProducerOrAGateway`.

**Cost.** Up to two pieces of evidence for an author, in place of one, within the same bound.

**Attacks on the fix.** Such a signer made double statements of every kind, and showed them to every node. All nodes then restarted. The payment took 5.5 s, as it did with no attack.
