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
