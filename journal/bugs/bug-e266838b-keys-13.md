# On a private network, `rekey --wait final` never ended

keys-13, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It waited out its time, 160 blocks after the change was final.

**Cause.** It read the receipt with the pass that the change had ended.

**Fix.** It waits for the block, which anyone may read.

**Test.** `TestOnAPrivateNetworkAChangeOfKeysIsSeenAnchoredAndItsLinkReads`.
