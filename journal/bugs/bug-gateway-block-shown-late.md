# A payment that was waiting for its block was refused if it woke just before the gateway showed that block

**Found by** CI. `TestTheClientWithMostWaitsGivesWayAndIsToldHowThingsStand` failed once, and then in a few of some thousand runs on an overloaded machine.

**How it showed.** A request with minutes of its wait left got `behind`: "this gateway has not yet seen all that you have". Its transfer was confirmed, and nothing was lost.

**Cause.** A waiter that found its nonce used on disk blocked until the gateway showed that block. To block takes the memory of a goroutine. If waits had filled the gateway's memory, it was evicted, and so refused.

**Fix.** A waiter no longer blocks there: it goes back to sleep, and the next state wakes it. The test that failed is unchanged.
A first fix took the cause for a stall of over 1 s, and only withdrew the refusal. The test then still failed in 6 of 4,400 runs.

**A flaw of that fix,** found by a tester who slowed the gateway with a debugger: while it was always a block behind its disk, a waiter never looked, and waited until its timeout. It now searches the blocks that are shown:
`TestAWaitEndsWithItsBlockThoughALaterOneIsNotYetShown`.

**Test.** `TestAWaitIsNotRefusedBecauseItsBlockIsShownLate`.
