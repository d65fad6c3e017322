# A resumed stream was not told of a reorg by a gateway that never saw the losing fork

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A client heard that block 2 was anchored. A reorg dropped the anchor, and the client resumed at a gateway that had been down at the time. It got no `reorg`.
Nor did a client that had opened its stream with `from`, if the reorg came before it had caught up.

**Cause.** The gateway said nothing if it could not look up the base block in the event's id. And ids named no base block until a stream had caught up.

**Fix.** The gateway has at least the client's work, so a base block that it never saw is on another fork: it sends `reorg`. Every id names a base block, and a missed reorg is sent before any block.

**Test.** `TestAResumedStreamHearsOfAReorgOnEveryGateway`.

**Cost.** Such a `reorg` has a `depth` of 0, and only the hash of the old tip.
