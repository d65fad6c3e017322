# A private network whose founders had been replaced never came back from its buckets

runbook-1. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Every node lost `data`, and the newest anchor named a block that only the signers' `votes` had. All stayed at block 0 with `heads_missing`.

**Cause.** A keeper replays nothing until it has judged every anchor. The signers, at block 0, took it for a stranger, and kept the last heads from it.

**Fix.** A private network's nodes give anyone the heads and links by which anchors are judged, as its gateways always have. Certificates, transfers and accounts are still only for readers, so a stranger commits no block.

We did not take the readers from the newest judged anchor. Retired keys can forge that for a node that is behind, and would then be sent transfers.

**Test.** `TestAStrangerToAPrivateNetworkIsSentNothingAndMayOnlyCallTheRoll` names every call that a stranger may make.
