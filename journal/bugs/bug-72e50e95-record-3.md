# After a restart, `proof=true` left out the proofs of the newest blocks

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it showed.** A gateway restarted, and a transfer that was two blocks old was sent again. The reply had no receipt.

**Cause.** Only blocks in memory were proven in a reply. Memory begins empty at a start, and again when the gateway leaps over some blocks.

**Fix.** A block is proven if it is among the last 64 and their 200,000 transfers, wherever it lies. Heads give the counts. Reading those blocks into memory was the other choice, but that would hold up a gateway just as it catches up.

**Test.** `TestRecentTransfersComeWithTheirProofsAfterARestart`.

**Cost.** For 64 blocks after a start or a leap, such a reply reads the disk as a request for its receipts would.
