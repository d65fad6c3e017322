# A signer took another chain's votes for its own

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Operators founded a network again with the nodes that they had, and emptied `data` as they were told. Every signer stayed `asking`, and nothing said why.

**Cause.** The vote journal named a key but no chain. Each signer aimed for the old chain's height, and answered with a certificate that the others refuted.

**Fix.** `votes` has a label with the chain id. A node refuses the folder, and says what to do, if the label is another chain's and the journal or the guard has been used.

**Tests.** `TestVotesOfAnotherChainAreRefused` and `TestVotesThatWereNeverUsedServeAnyChain`.

**Cost.** One small file. A folder with no label, from an earlier build, is taken to belong to the chain on which it next starts.
