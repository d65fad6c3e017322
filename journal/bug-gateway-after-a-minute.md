# After a minute with no quorum, wallets waited 74 s (not measured again)

**How it showed.** [On many machines](../docs/performance.md#floods-and-outages), the longest wait was 73.7 s, against 65 s, and gateways answered `overloaded` 65,000 times.

**Cause.** Busy senders kept moving their whole backlog between gateways. And one large block brought each gateway 60,000 waiters to answer with proofs.

**What has changed.** The clients [no longer move so often](refused-work.md). And five gateways' blocks now [hold 50,000 transfers](bug-pool-1.md), where they held 206,000.

**Test.** The scene `minute-at-peak` plays the outage in simulated time with the Go client, at a twentieth of the rate and of the room in blocks. It passes: the longest wait is about 61 s, and nothing is refused.
The whole backlog takes about 15 s to pay.

**What is not known.** Simulated time does not count processor time, so it cannot show whether a real gateway keeps up with those proofs. That is why no test is expected to fail.
