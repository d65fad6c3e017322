# A new node stayed at block 0 after the simulator's key was replaced

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** The node refused the simulator, and its doctor advised `base.url`.

**Cause.** An empty node knows only the genesis's key, and reads the base chain before any block.

**Fix.** The stop stays. The node could learn the new key only from a switch block, and only the base chain tells a true switch from one that retired signers forged. So they could name their own simulator, which is [what the key prevents](../signing-the-simulator.md). The lost key can vouch for no successor. The error now names `base.simulator_key`, as does the partners' guide.

**Test.** `TestRetiredKeysCannotForkANodeThatReadsAStrangersSimulator` shows what the stop is for.

**Cost.** None.
