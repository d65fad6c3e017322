# A stranger who repeated a dismissed rival's anchor stopped the chain, with no alarm

**How it showed.** A forged block had been anchored and dismissed. When the real tip was one below it, a stranger sent that anchor as its tip. Every node stayed at that height for good.

**Cause.** The rules take a certificate for the next height as real until they see that the block has another parent. They never saw it: the fetch waited for transfers that nobody had, and
it took peers for liars that sent the rival's head after its ancestors', as the server does.

**Fix.** A head with another parent is returned at once, and it is read from either end of a reply. If nobody shows the head, the node must still wait, since the block may be
real. After 30 s it now raises the alarm `block_withheld`. For the same reason the forger in the drill `long-range` now stays until the real chain has outgrown its second forgery, which is never anchored.

**Test.** The scene `repeated-rival` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestARivalsHeadIsEnoughToRefuseItsBlock`, `TestACertificateWhoseBlockNobodyShowsRaisesAnAlarm`.

**Cost.** A new kind of alarm.
