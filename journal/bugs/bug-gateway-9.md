# A bad sector under the index stopped the gateway

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A merge could not read one of its inputs, and the gateway exited with "cannot write", at every start.

**Cause.** Every error of a merge but wrong bytes was taken for a failed write.

**Fix.** The index takes a file that it cannot read for one that is lost, unless the process is out of file descriptors. The part is then rebuilt.

**Test.** `TestARunThatCannotBeReadIsRebuiltAndStopsNoGateway`.

**Cost.** None.
