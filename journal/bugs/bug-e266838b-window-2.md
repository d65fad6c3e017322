# With one signer on a hung disk, quick blocks never went on after an outage

window-2. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The base role was down for 90 s, and turns went round meanwhile. After it was back there was no block through 40 hand-offs, until the hung signer was killed.

**Cause.** That of [stalls-3](bug-e266838b-stalls-3.md): the outage had stretched the producer's wait for reports beyond the signers' wait for its proposal.

**Fix.** [One function gives both deadlines](../one-deadline-for-a-first-proposal.md). Blocks now go on within a second of the base chain's return.

**Test.** `TestAnHonestProducerProposesBeforeSignersGiveUpOnIt`.
