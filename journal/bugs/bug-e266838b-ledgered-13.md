# last-balances called a sound disk damaged

**ledgered-13. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** On a node that had joined an old chain, the command said that the disk was damaged or on a fork.

**Cause.** That node had judged old anchors by their links. A running node shows the tracker those again, and the command did not.

**Fix.** `JudgeAnchors` shows the node's saved links, and then those in the buckets.

**Tests.** `TestLinksLeadPastLostHeadsAndNoFlagPassesOverASoundSnapshot`.
