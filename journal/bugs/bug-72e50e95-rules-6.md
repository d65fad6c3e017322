# With the base node down, a signer that restarted never came back

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** The base role had been down for six base intervals, and blocks flowed. Two of four signers restarted, one after the other. Both stayed `asking`, and the chain stopped.

**Cause.** The tracker let a recent last block stand in for a recent reading of the base chain, but only once the follower was current. At a start, the follower judged that by the age of its copy alone.

**Fix.** The follower no longer judges ages. The tracker does, by one rule for a running node and a starting one: the copy or the last block must be recent. The genesis does not count as such a block, so an empty node still reads the base chain first. A node that has not read it needs active witnesses, as [the fix of rules-5](bug-72e50e95-rules-5.md) demands. Gateways must still read it.

**Test.** `TestSignersAndProducersRestartOneByOneWhileTheBaseNodeIsLongDown`, in internal/node.
