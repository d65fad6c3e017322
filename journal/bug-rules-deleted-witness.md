# A gateway whose mark had been deleted took other blocks over those that it had confirmed

**Found by** a developer and a tester, reading the code.

**How it showed.** In a test, damage had set a gateway's tip back, and its `data/witness` was deleted, as the guide advises after a rollback. Every other node was on an old disk, and they [forked the chain](bug-rules-1.md).
The gateway replaced its own heads with the other chain's, and said nothing.

**Cause.** The gateway [keeps its heads](bug-rules-witness-past-a-switch.md#two-more) up to the height in that register. A register that was missing, damaged or a copy was made again with no height.

**Fix.** Such a gateway now supposes that it has confirmed every head that it has. It writes that height into the new register, and exits with "the chain has forked" if one of them is signed otherwise.
The height is kept even if the tip is whole at that start, since damage may come before the next.

**Test.** `TestADamagedGatewayWhoseMarkWasDeletedStopsAtEveryStartAfterAFork`.

**Cost.** A gateway that loses the register while it holds a liar's heads that it never confirmed also exits. Deleting `data/chain` ends that.

The guard only reports a fork that has already happened, and only at a height whose head the gateway fetches again. By reading, one that is over `trace_blocks` behind skips those heights, and is not stopped.
