# A switch that liars vouched for kept every later change of signers out

**How it showed.** One approved switch could not get a quorum's pledges, but had its vouches. A second, whose signers were running, was never included. That second one may be what removes the liars, or a stolen key.

**Cause.** A producer always chose the oldest offer that a quorum vouched for. After it failed, the producer left out every switch that needs vouching, and then chose the same one again.

**Fix.** An offer that has failed a producer goes to the end of its list. Each offer remembers its own failure, so two that fail by turns still bring [the minute's pause](bug-rules-false-vouches.md).

**Test.** `TestASwitchThatIsFalselyVouchedForKeepsNoOtherOut`.

**Cost.** Of two approved switches that are both ready, the later one can take effect if a turn fails by accident. A switch that is offered during such a pause still waits for its end.
