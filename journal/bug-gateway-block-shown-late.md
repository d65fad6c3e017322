# A payment that was waiting for its block was refused if the gateway took a second to show it

**Found by** CI. `TestTheClientWithMostWaitsGivesWayAndIsToldHowThingsStand` failed once, and then in a few of some thousand runs on an overloaded machine.

**How it showed.** A request with minutes of its wait left got `behind`: "this gateway has not yet seen all that you have". Its transfer was confirmed, and nothing was lost.

**Cause.** A waiter that finds its nonce used on disk gives the gateway 1 s to show that block. If that ran out, the refusal ended the whole wait. That the process had stalled for so long is inferred.

**Fix.** The wait goes on, and looks again when the block is shown. The test that failed is unchanged.

**Test.** `TestAWaitIsNotRefusedBecauseItsBlockIsShownLate`.
