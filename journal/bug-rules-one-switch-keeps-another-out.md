# A switch that liars vouched for kept every later change of signers out

**How it showed.** One approved switch could not get a quorum's pledges, but had its vouches. A second, whose signers were running, was never included. That second one may be what removes the liars, or a stolen key.

**Cause.** A producer always chose the oldest offer that a quorum vouched for. After it failed, the producer left out every switch that needs vouching, and then chose the same one again.

**Fix.** An offer that has failed a producer goes to the end of its list. Each offer remembers its own failure, so two that fail by turns still bring [the minute's pause](bug-rules-false-vouches.md).

**Test.** `TestASwitchThatIsFalselyVouchedForKeepsNoOtherOut`.

**Cost.** Of two approved switches that are both ready, the later one can take effect if a turn fails by accident. Each switch that fails brings a round of failed turns of its own,
so with two such switches a block was held up for 27 s, where it had been 19 s.

## What is still open

A switch that is offered during a pause joins the list behind the one that has failed. So it waits for the end of that pause, for the other to fail again, and for the pause which that brings.
With whole nodes in simulated time, and no hostile producer, a ready switch took 95 to 117 s behind one that liars vouched for, 130 s behind two, and 300 s behind four. Each figure is of a single run.

`TestAReadySwitchWaitsForAtMostOnePauseThatAnotherHasCaused` is expected to fail. No fix has been tried. Choosing an offer that has never failed before any that has should spare the second pause.
