# On a private network, a new signer did not find the network by bids

runbook-9. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** After the founders had been replaced, a new signer that was listed as a follower stayed at block 0.

**Cause.** It dialled no bidder that its own tip, the genesis, took for a stranger.

**Fix.** A node dials every ranked bidder until it has caught up. It still tells a stranger nothing.

**Test.** `TestANodeThatHasNotCaughtUpDialsBiddersThatItTakesForStrangers`.
