# A standing producer that had never bid could not take over

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On a devnet, the founder was replaced as the standing producer and killed. After 40 s the height had not moved, in attempt 39.

**Cause.** That of [rules-5](bug-rules-5.md): a tenure kept its ranking through a switch.

**Fix.** The same: a new standing producer joins the ranking with the switch that names it.

**Test.** `TestANewStandingProducerTakesOverWithoutABaseBlock`.

**Cost.** See [rules-5](bug-rules-5.md).
