# With the base node down, signers with fast clocks stopped the chain

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** Two signers of four were over six base intervals fast. The base role stopped, and six base intervals later so did blocks.

**Cause.** A node set a block's date against its own clock. So a block that it had just signed looked too old to show that the signers were in office.

**Fix.** A node now proves to itself how fast its clock is. An election's block names a base block, so it was made after the node's last reading that lacked that base block.
That time is set against the date of a block one base interval later, since a hostile winner can hold its own dates back after an outage.

The first idea was to remember how old blocks looked while the base chain was in reach. But a liar that delays blocks makes them look old too, and could then lead the node to retired keys.

**Test.** `TestWithoutABaseNodeAFastClockStopsNoBlocksAndExcusesNoneThatAreOld`, in internal/finality.

**What is left.** The proof needs one election since the node started, or its clock went wrong. On Bitcoin there is none, since a Bitcoin node may lag: to a clock that is an hour fast, it looks cut off. D44 comes first in both cases.
