# One hanging gateway stopped a private network's queue for minutes

clerks-4. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** Each order to a frozen receiver took about 45 s, and all later ones waited.

**Cause.** Every refusal waited a whole `Patience` for that gateway, in the loop that reads the queue.

**Fix.** A gateway that has hung in the last 30 s is still asked, but gets a 32nd of that time. Refusals are judged aside. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestAGatewayThatHangsIsWaitedForOnlyOnceBeforeARefusalForAFreeze`, and its twin in `frozenword.test.ts`.
