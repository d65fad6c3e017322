# A late block made a gateway turn whole batches away

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On starved cores `junk-flood` failed once, because a batch of its flood was refused whole. A pause of half the weight during the flood brought the same failure.

**Cause.** Since 387deac an outbox refuses a flood once a block is an interval late. Each such refusal also told the gateway to judge whole batches by their first transfer, a shortcut that was meant for full blocks.
We first blamed the drill, and had it send such a batch again. That made it looser than it had been.

**Fix.** The shortcut is for full blocks only, as it was. In a stall each transfer of a batch gets its own answer. The drill again lets no batch be turned away whole.

**Test.** `TestALateBlockIsNoReasonToTurnWholeBatchesAway`. By hand, with half of the weight paused for 4 s on real processes, the drill's flood fails without the fix, and has every transfer answered with it.

**Cost.** In a stall a gateway parses each transfer that it refuses. It still checks none of their signatures.
