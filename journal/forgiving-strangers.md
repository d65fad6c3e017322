# When to forgive a stranger

**The problem.** Strangers share a node's time through `peer/fair`, where whoever has spent least goes next. Spending used to be halved every 2 s. With 250 greedy addresses
a round of turns takes 25 s, so each was forgiven before its next turn, and looked poorer than an honest peer that had just been served. [A simulation](one-of-each.md) showed it first.
Real processes agreed: under `quillway intrude history --addresses 250`, an unlisted gateway that had been down for 15 s did not catch up until the attack ended, 35 s later.

**The choice.** Time now pays a debt off at a fixed rate, a 512th. A node has at most 256 strangers, so together they pay off half of what a busy queue charges them, and the greedy
stay in debt. That alone would punish a peer for a minute of catching up on an idle node. So when a party that is deep in debt gets a turn, which shows that nobody poorer is
waiting, all large debts are halved. No clock takes part in that. The same gateway then caught up in 0.2 s.

In simulated time, an honest peer sends ten jobs in a row, once a second, 100 times. The attackers' jobs cost 100 ms. This is the mean wait for all ten, in seconds:

| Attackers | Jobs of 0.1 ms: before | now | Jobs of 1.3 ms: before | now |
|---|---|---|---|---|
| 50, greedy | 0 | 0 | 1.0 | 0.1 |
| 250, greedy | 59 | 0 | 119 | 2.7 |
| 50, in bursts 1 s apart | 0 | 0 | 2.0 | 4.6 |
| 250, in bursts 1 s apart | 25 | 0 | 25 | 5.2 |
| 250, in bursts a minute apart | 0.5 | 0.5 | 0.5 | 0.5 |
| 10 at a time, each from a new address | 139 | 10 | 219 | 10 |
| 250 at a time, each from a new address | 250 | 250 | 250 | 250 |

One case got worse, and the last got no better. A job's cost is not known until it has run, so no order can tell a new attacker from an honest peer.

**Not built.** A longer half-life holds a peer's catching up against it for minutes. A half-life that follows the crowd is the attacker's to set. The gateway's queue with some credit for
idle clients would be one line, but one spare address can push its clock on, and so refill everyone's credit between two bursts. It also has neither keys within an address nor a limit on the rate. So both queues stay.

**The other queues** do not have the hole, since neither forgives by the clock. The gateway's is start-time fair queueing, where a small client waits for at most one task of each other client.
The pool's takes listed gateways in turn.
