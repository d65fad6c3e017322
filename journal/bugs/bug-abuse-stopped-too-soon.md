# An attack that was stopped too soon said that nothing had answered it

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `quillway abuse --size 0.03` twice ended on race builds with "falling-nonces: nothing answered the attack", though the gateway was up.

**Cause.** That attack counts as begun only once the transfers that it has queued have expired. That takes three blocks or more: 7.4 and 7.6 s on a race build. A shorter `--duration` gave the same error as a dead gateway.
With 5 s it came in two runs of two, one of them with no other attack. With 10 and 30 s it came in none of three. How long the first two runs lasted was not recorded.

**Fix.** The command says that the gateway answered, and asks for a longer `--duration`. It still fails, since the attack did not take place.

**Test.** `TestAnAttackThatIsStoppedTooSoonDoesNotBlameItsTarget`.

**Cost.** None. The gateway had no fault.
