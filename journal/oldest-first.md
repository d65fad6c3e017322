# After an outage, the oldest wallets hear first

**The problem.** Blocks take an outage's backlog oldest first, so the longest wait should be the outage and one block. [It was 68 to 70 s](telling-wallets.md#what-refuses-and-what-waits) at 5,000 a second.
The load's series showed why. With one gateway and 300,000 transfers, wallets that had paid in the outage's first second heard at the same time as those of its fiftieth: from 6 to 8 s after its end.
Each block woke every wait in the order of its latest request, and wallets repeat those every 16 s, so that order says nothing of age.

**The choice.** While a backlog lasts, a wait asks the outbox when its transfer first came. Waits are grouped by that second, and each group is woken when most of the last has been answered. The queue of replies then stays short, so a client's repeats no longer give way to its replies for seconds on end.

| Rejected, and not built | Why |
|---|---|
| An order on each task in the fair queue | That orders only one client's work, and real wallets are different clients. |
| A table from transfers to waits, so that a block wakes only its own | Every payment in calm would pay for it. Looking at an unconfirmed wait took 4% of the time. |
| Waits of over 16 s in a stall | A gateway that lies could keep a sender for as long. |

## Two more causes

**Wallets read their accounts as the stall ended.** A wait that ended just then had its sender change gateways, and first read its account to see whether it was stuck. It had no wait open meanwhile, and reads are slowest at that moment. The clients now skip that read once, if the gateway said that only a block was lacking. That was not timed apart.

**Senders that changed gateways were refused.** An outbox's room for an outage shrank at once to the backlog that it held. But senders whose waits end before their blocks bring theirs from other gateways. `minute-at-peak` had 224 and 1,389 tries refused in two of seven runs, with and without the changes above.
The room now shrinks to twice the backlog, and is still never more than was promised through the outage. Eight runs then had none.

## Measured

`bench/outage` has a tenth as many reads as payments, where real wallets make four times as many. Each load is one address, no wallet checks its store, and nothing is audited. Reads that are refused as `behind` are left out below, since an outage must refuse them.

| Where | Longest wait | p99 | Tries answered `overloaded`: of signed payments; of reads |
|---|---|---|---|
| 32 cores, 5,000 a second from the Go client, before those two causes were mended | 68.4 and 67.0 s | 62.3 and 63.1 s | None; 8,746 and 1,267 |
| The same build, at 30,000 in bare requests, once | 68.4 s | 64.5 s | None; none |
| One gateway at 5,000, with its network and load on four cores, before the waking by age | 67.3 and 72.4 s | 64.9 and 68.0 s | 0 and 8,042; 12,573 and 6,513 |
| The same, with all the changes | 65.6, 68.9 and 68.2 s | 62.8, 64.7 and 65.3 s | 0, 120 and 0; 19,799 to 64,071 |
| One gateway with a core of its own, at 2,000, with the waking by age, once | 61.2 s | 60.5 s | None; none |

**So 64 s is missed.** The p99 at 5,000 was 62.4 and 66.2 s in earlier runs, and the gain on four cores is inside the spread. Only the last row's series clearly shows wallets hearing in their order.

**What is in the way.** On 32 cores the first block comes after 61.7 s, and the machine then has 2% of its time idle, since 300,000 Go wallets share it with the gateways. The waits of the oldest wallets add up to about a minute, so some have none open just then.
On four cores the slowest had their transfers in the first block, and were between two requests, asking another gateway about the stall. Asking that while the next wait is open is the next thing to try. Which limit refused the 120 was not found out.
