# One valid freeze made every later audit panic

**Found by** a model that tested the rules of money, and wrote none of them.

**How it showed.** In a currency with no least fee and no reserve, a freezer that had never been paid sent a freeze. Nodes confirmed it. Every `audit` then panicked at that block, so the last balances could never be written.

**Cause.** The audit is written from the reference, which added only receivers to the list of accounts. Nodes add a new sender too, before the receiver.

**Fix.** The audit opens the sender, and the reference says so. No block's validity changes.

**Test.** `TestTheReplayOpensASenderThatHasNeverBeenPaid`, in which the nodes' own code makes the state roots.

**Cost.** None.
