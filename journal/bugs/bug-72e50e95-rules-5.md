# Signers on recent images replaced a final block

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** After a power cut, nodes came back on images from before a `final` payment, and the base role came up after them. The signers at once signed other blocks at the final heights, and halted when the base role was back.

**Cause.** A copy of the base chain that was under six base intervals old counted as a reading of it. But the copy goes back with the disk.

**Fix.** The follower is current only once it has read its source. The tracker's view says whether its anchors came from such a reading (`Read`), which must not be stale, as that of a Bitcoin node with an old tip is. Without one, only active signers with over 30% are witnesses. Neither an answer from every member nor an operator's word will do. Producers start by the same rule. See [the design](../starting-on-old-disks.md).

**Tests.** `TestAColdStartOnRecentImagesReadsTheBaseChainBeforeItVotes` and `TestAColdStartEndsByItselfOnceTheBaseNodeIsUp`, in internal/node.

**Cost.** A cold start makes no block while the base node is down.
