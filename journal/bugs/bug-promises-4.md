# A gateway that got blocks, but could not get transfers out, never said `cut_off`

**Found by** the outside check of commit 59b8f94, on real processes.

**How it showed.** A gateway lost the producers, the other gateways and 40% of the weight. It saw every block, and kept its wallets `pending` with no reason for as long as the cut lasted.

**Cause.** It needed a quorum either in touch or out of reach. With neither, it assumed that the chain had stalled, even while blocks arrived.

**Fix.** Blocks that still arrive count as a quorum that is in touch, as long as some signer says that it hears the producer.

**Test.** `TestAGatewayIsCutOffOnlyIfTheChainCanGoOnWithoutIt`, in the case "blocks come without its transfers".

**Cost.** None.
