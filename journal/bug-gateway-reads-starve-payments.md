# A flood of wallets starves a gateway's payments with its reads (open)

**How it showed.** On a fifth of a core, a gateway that told 1,000 payments a second told under 100 when wallets of the shipped Go client offered 10,000. [Earlier work](refused-work.md#left-out) measured that with five addresses.

**Cause.** A gateway tells a client to send less only when it cannot read that client's bytes in time. Wallets read before they pay, and such requests are quick to take in and slow to serve, so their client keeps its credit.

**What was tried.** That work tuned the gateway's credit and gave the clients a congestion window. It was left out, since no answer is wrong.

The gateway's part was then tried on this code: a request used credit until it got a slot. The flood came from one address, since the load has no more, and the gateway had a tenth of a core.
Each figure is one run, in payments confirmed a second.

| Offered a second | As it is | With that credit |
|---|---|---|
| 2,000, all from new wallets | 301 | 270 |
| 4,000, a tenth from new wallets | 312 and 250 | 322 |

So it gained nothing, and was left out again. Nor did that flood bring the fall about: 200 a second already took 0.07 of the gateway's 0.10 cores.
Credit cannot hold back real wallets in any case, since each has a connection of its own and one request on it.

**Test.** `TestAClientWhoseReadsWaitForASlotIsToldToSendLess`, which is expected to fail. It shows in simulated time that such a client's new connection gets full credit. It does not measure the fall in rate, which needs starved cores in real time.
