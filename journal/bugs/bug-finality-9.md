# A stranger kept a later standing producer out of the simulated base chain

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Once the founding producers had been replaced, a stranger bought the ranking and filled the mempool under the successor's name.
Only 8 of 20 base blocks anchored anything.

**The cause.** The simulated chain has no fees. In their place it kept room only for ranked producers and the genesis's standing ones.

**The fix.** The base role's setting `funded` names more keys that have room, as a producer with funds has on a real chain. A devnet lists all its
producers.

**The test.** `TestJunkCannotKeepAFundedProducersAnchorOut`.

**What it cost.** Whoever runs the simulated base chain must list each new standing producer, and restart it. The base role cannot work that out,
since it does not follow the signed chain.
