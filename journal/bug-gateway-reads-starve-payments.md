# A flood of wallets starves a gateway's payments with its reads (open)

**How it showed.** On a fifth of a core, a gateway that told 1,000 payments a second told under 100 when wallets of the shipped Go client offered 10,000. [Earlier work](refused-work.md#left-out) measured that, and the run has not been repeated on this code.

**Cause.** A gateway tells a client to send less only when it cannot read that client's bytes in time. Wallets read before they pay, and such requests are quick to take in and slow to serve, so their client keeps its credit.

**What was tried.** That work tuned the gateway's credit and gave the clients a congestion window. It was left out, since no answer is wrong.

**Test.** `TestAClientWhoseReadsWaitForASlotIsToldToSendLess`, which is expected to fail. It shows in simulated time that such a client's new connection gets full credit. It does not measure the fall in rate, which needs starved cores in real time.
