# With no bids, a listed gateway with an empty disk never found the network

**Found by** a reviewer of commit 59b8f94.

**How it showed.** No producer bid, the founders had handed over, and the only listed gateway lost its disk. It waited for ever, and nobody could pay.

**Cause.** It knew only the genesis's addresses, and only gateways dialled gateways.

**Fix.** Producers dial the listed gateways. A node that nothing names, or that has no address, cannot be found by anyone; the guides now say that it needs `peers` if nobody bids.

**Test.** `TestAProducerDialsTheListedGateways`.

**Cost.** Each producer keeps dialling a listed gateway that is down.
