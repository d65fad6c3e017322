# Gateways that shared a bucket went on vouching for it after it was emptied

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The first gateway to notice wrote a new `name`. The others told signers that the empty bucket held every block.

**Cause.** A gateway forgot what it had read back only when the name was missing, and not when it had changed.

**Fix.** It forgets whenever the name changes.

**Test.** `TestNoGatewayVouchesForASharedBucketThatAnotherFoundEmptied`.

**Cost.** When one gateway restarts, the others on its bucket read again the segments that signers ask about.
