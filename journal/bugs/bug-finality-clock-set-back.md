# Retired keys forked a node whose clock was set back while it was cut off

This bug is partly open.

**Found by** a tester of the core, on real processes.

**How it showed.** A gateway was paused and lost its base node, while the signer was replaced and that switch became final. Its clock was set back by ten minutes, or was put right after being ahead.
The retired key then reached it, and it confirmed a second transfer with a nonce that the true chain had used.

**Cause.** A node relies on its last reading of the base chain, or on its last block, for [six base intervals](bug-finality-1.md). It measured those by the wall clock alone, so a step back made them longer.

**Fix.** That time now ends when either the wall clock or the monotonic clock says so.

**Test.** `TestATimeAgesWhenEitherClockGoesOn` has the rule. A test cannot set a node's clock, so the whole case was played only by the tester's script.

**Still open.** A node cannot know how long it was away if none of its clocks shows it. That is a virtual machine that is paused with its clocks, or, by reading, one that boots with the time of its shutdown.
On Bitcoin, a node with a clock that is behind also takes an old base tip for a recent one. The node must be cut off from the true base chain too.
It then sees exactly what a node sees that lost its base node a moment ago, and that one has promised to go on with blocks. So no rule can tell them apart.
`TestRetiredKeysCannotForkANodeWhoseClocksStoodStill` is expected to fail.
