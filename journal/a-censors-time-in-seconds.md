# A censor's time, in seconds

A backlog excused a wait for seven slacks, but wallets are told that a deadline of 12 s is safe from a censor. [With a slack of 2 s it was not](bugs/bug-e266838b-forfeits-1.md).

The figures are calculated, for blocks of 100 ms.

| Bound | Slack of 1 s | Of 2 s | Verdict |
|---|---|---|---|
| Seven slacks | 7 s | 14 s | The payment's clock stops at 11.4 s and 10.9 s, or 5 s sooner if the censor dates ahead. |
| The soonest that the clock can stop | 6.4 s | 5.9 s | Every honest drain pays for what only a censor does. |
| 7 s at most | 7 s | 7 s | A leap of dates still escapes. |
| **1 s before the clock stops, by the tip's date** | **7 s** | **9.9 s** | **Built.** It falls to 5.4 s and 4.9 s only while dates are ahead. |

A shorter bound alone is not enough. One block can both leap ahead and stop the clock, so the gateway never reports a wait that is too long. It therefore judges its last wait again when the bound has fallen.

**The cost.** With a slack of 2 s, a long drain has a hand-off every 9.9 s, where it had one in 14. With `--quick` nothing changes, unless a gateway's clock is 3.4 to 6 s behind the dates: then it is 5.4 s at the least. A date further ahead than that is put down to a wrong clock.

**What is left.**

- The bound holds only where it leaves a successor twice the wait of which one gateway complains: up to a slack of 3.5 s with blocks of 100 ms, and up to the default pace with no window. We chose that factor by judgement, since [hand-offs breed](hand-offs-that-breed.md), and did not measure it.
- With no window, signers give a successor that drains several gateways' backlog up to 8 s, and a leap of dates stops the clock at 4 s. We saw that by reading, and left the signers' rule alone.
- The time counts from the rung's beginning and the outage's end, so a payment that is older than those has less.
