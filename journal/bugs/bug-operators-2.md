# The founder could keep a signer's weight unseen

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A genesis gave an operator's name and node key the founder's own vote key. `genesis check` showed nothing of it, the signer ran with no warning, and the doctor called it ready. An address could also hold escape codes that hid lines.

**Cause.** Only the vote key signs blocks, and nothing showed it or compared it with the one that the node holds.

**Fix.** `init` and `genesis check` print vote keys, and the check fails if the genesis lacks either of the two keys of the `signer.json` beside it. Addresses are quoted. A signer that lacks its vote key raises `wrong_vote_key`, is not ready, sends no votes, and counts as absent in the doctor and the metrics.

At first the check passed a genesis that had neither key. So a founder who replaced both, and kept the operator's name, was seen only by comparing hex by eye.

**Test.** `TestAFounderCannotKeepASignersWeightUnseen`, `TestASignerWhoseVoteKeyIsAnothersSaysSoAndCountsAsAbsent`, `TestEachCauseIsToldApart`.

**Cost.** A node's reply to a roll call has 96 more bytes, so the doctor cannot question an earlier build. `genesis check` fails in the folder of a signer that joins later, after it has shown the genesis.
