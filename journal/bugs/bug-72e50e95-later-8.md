# One wrong clock at a time could date the chain an hour ahead

**Found by** a model that tested the later fixes, and wrote none of them.

**How it showed.** Three signers of four were an hour fast in turn, never two at once. Blocks were then dated an hour ahead.

**Cause.** A signer never took back a clock that it had reported, so old readings added up.

**Fix.** It reports once more, to all, when dates suit it again. A restart makes it forget to, so a new connection drops a reading that is ahead.
It also reports when its clock is stepped, since the last date may have come from a producer that was as fast.

**Test.** `TestASignerWhoseClockIsRightAgainSaysSoOnceToAll`, `TestASignerTakesItsReadingBackWhenItsClockIsSetThoughTheLastDateSuitedIt` and `TestAFastReadingIsForgottenOnceItsSignerMayHaveRestarted`, in internal/tenure.

**Cost.** One more message to each peer for each spell of a wrong clock. A slow producer may give one block an old date after signers reconnect.
