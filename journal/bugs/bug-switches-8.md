# A proposal from before a switch silenced the honest producer of the same turn after it

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A hostile producer proposed for the height after a switch block. The same turn then opened for another producer. Signers took that one for a forger, and did not
hear it for 4 s.

**Cause.** Proposals were remembered by turn and height as soon as they came, even for later heights, whose epoch was not yet known. Nodes also showed them to peers, which
could then distrust an honest node.

**Fix.** A proposal is remembered only once its height is the next.

**Test.** `TestAProposalFromBeforeASwitchDoesNotSilenceTheProducerAfterIt`.

**Cost.** A node that is behind no longer convicts a producer of two proposals for a height that it has yet to reach. Nodes that are at that height still do.

**Attacks on the fix.** In 1,000 seeded runs with liars, in which every switch named other standing producers, no honest node ever took another for a forger.
