# After a minute with no quorum, wallets waited 74 s (narrowed, and open)

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** [On many machines](../measurements.md#floods-and-outages), the longest wait was 73.7 s, against 65 s, and gateways answered `overloaded` 65,000 times.

**Cause.** Busy senders kept moving their whole backlog between gateways. And one large block brought each gateway 60,000 waiters to answer with proofs.

**What has changed.** The clients [no longer move so often](../refused-work.md). And five gateways' blocks now [hold 50,000 transfers](bug-pool-1.md), where they held 206,000.

**Test.** The scene `minute-at-peak` plays the outage in simulated time with the Go client, at a twentieth of the rate and of the room in blocks. It passes: the longest wait is about 61 s, and nothing is refused.
The whole backlog takes about 15 s to pay.

**Measured on real processes.** `bench/outage` gives each of two gateways four cores and a fifth of the peak, as each of five has: 1,000 payments and 4,000 proven reads a second, from the Go client.
So each has 60,000 waiters when the minute ends. These runs are of 69bf07d, on one virtual machine of 32 cores.

| Network | Longest wait, in three runs | `overloaded` | p99 of reads | The loads' own lateness, p99 |
|---|---|---|---|---|
| 4 signers, no delays | 63.5, 63.8 and 62.8 s | none | up to 453 ms | up to 89 ms |
| 7 signers, five regions | 69.2, 74.0 and 65.04 s | 14,735, 32 and none | 4.8, 12.0 and 1.0 s | 2.0 s, 7.4 s and 67 ms |

Every payment was confirmed. In the runs with regions the machine's cores waited for their host's, for 255, 867 and 203 s in all, against 2 s without regions. So those runs overstate the wait, but none shows that the target is met.
Five gateways and the whole peak do not fit one such machine: the loads ran 30 s late and more, on 59b8f94 and 69bf07d alike, and the figures meant nothing.

**What is not known.** The wait with 200 signers and five gateways, on machines of their own. Simulated time does not count processor time, so no test is expected to fail.
