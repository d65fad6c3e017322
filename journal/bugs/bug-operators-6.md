# Replacing the standing producer, as the guide shows, stopped blocks

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On real processes with ten-minute base blocks, the example of docs/changing-settings.md was followed and the old producer was stopped. No block came for 40 s.

**Cause.** That of [rules-5](bug-rules-5.md): a tenure kept its ranking through a switch.

**Fix.** The same: a new standing producer joins the ranking with the switch that names it.

**Test.** `TestANewStandingProducerTakesOverWithoutABaseBlock`.

**Cost.** See [rules-5](bug-rules-5.md).
