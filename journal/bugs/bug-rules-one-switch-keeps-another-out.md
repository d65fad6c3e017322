# A switch that liars vouched for kept every later change of signers out

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** One approved switch could not get a quorum's pledges, but had its vouches. A second, whose signers were running, was never included. That second one may be what removes the liars, or a stolen key.

**Cause.** A producer always chose the oldest offer that a quorum vouched for. After it failed, the producer left out every switch that needs vouching, and then chose the same one again.

**Fix.** An offer that has failed a producer goes to the end of its list. Each offer remembers its own failure, so two that fail by turns still bring [the minute's pause](bug-rules-false-vouches.md).

**Test.** `TestASwitchThatIsFalselyVouchedForKeepsNoOtherOut` and `TestSwitchesThatHaveFailedTakeTurns`.

**Cost.** Of two approved switches that are both ready, the later one can take effect if a turn fails by accident. Each switch that fails brings a round of failed turns of its own.

## A ready switch waited for the other's pauses

**How it showed.** With whole nodes in simulated time, and no hostile producer, a ready switch took 95 to 117 s behind one that liars vouched for, and up to 300 s behind four.

**Cause.** The pause held up every switch. One that was offered meanwhile waited for its end, for the other to fail again, and for the pause which that brought.

**Fix.** The pause holds up only switches that have failed this producer. In 18 runs behind one, two and four false switches, a ready one that was offered during a pause took at most 3.5 s.
Outside a pause it can wait for one round of failed turns for each switch ahead of it.

**Test.** `TestAReadySwitchDoesNotWaitForThePauseThatAnotherHasCaused` and `TestAReadySwitchWaitsForAtMostOnePauseThatAnotherHasCaused`.

**Cost.** A false switch that is offered during a pause has its first round of failed turns at once. 
**Still open.** A switch that has itself failed takes its turn behind the other failed ones, at one a minute. Once it was ready, it waited up to 89 s behind one, 163 s behind two and 186 s behind four, in three runs each.
`TestASwitchThatHasFailedWaitsForAtMostOnePauseOnceItIsReady` is expected to fail. We tried a pause of its own for each switch. The wait was then under a minute, but four false switches held blocks up by 11 s several times in each minute,
and in one run by 19 s. A switch that waits delays no wallet, so that is not kept.

## Each switch doubled the slack again

**How it showed.** With two false switches a block was held up for 27 s, and with four for 30 s.

**Cause.** Signers counted each round of failed turns as a sign of a slow network, although a block without the switch was signed at once after each.

**Fix.** A turn that fails over a valid switch block counts only if its producer has no other recent failure, or a whole lap has had no block. So the slack doubles once. In those 18 runs no block was held up for over 11 s.

**Test.** `TestASecondSwitchThatIsFalselyVouchedForHoldsNoBlockUpForLonger` and `TestSwitchBlocksThatFailDoubleTheSlackOnlyOnceWhileOthersAreSigned`.

**Cost.** A switch block gets 4 s for its pledges, or as long as other blocks have needed, where repeated failures could earn it 16 s. A signer waits at most 2 s for the next set to answer.
With trips of up to 0.9 s, that answer after 1.9 s, or a check of the switch that took 2 s, every switch still took effect. [Those that did not](bug-turns-large-switch.md#what-is-still-open) failed without this rule too.
