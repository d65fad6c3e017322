# Current and ready

## The problem

Three open bugs gave wrong answers, and their pages each argued that no rule could close them. [Liars could vouch](bugs/bug-gateway-liars-vouch.md) for a gateway, since over 30% of the weight was enough.
[A resumed gateway](bugs/bug-gateway-resumed-snapshot.md) showed an older status. [A token from before a cut](bugs/bug-gateway-2.md) bought old balances for as long as the cut lasted.
Each argument assumed that reads must go on without a quorum (D70). That was the wrong guess: a promise about time can give way.

## The options

| Option | Outcome |
|---|---|
| Over 30% vouch, with marked tokens and `Quillway-Current` for the rest (82e19f7) | All three bugs stay. Every client needs rules for marks, and several ways round the mark were found. |
| Prove `not_found` from a nonce | Not built. An old proof is still true, so it shows nothing of the present. |
| Every read waits for a new round from 70% | Not built. Every read would cost what one with no token does below: 150 ms, against 4. |
| **70% vouch. A read with a token may rest on the last 2.5 s.** | Chosen. Marks and `Quillway-Current` go, and `allow_stale` serves those who want to see an outage. |

Questions became frames on the votes' lane, where they had been calls. So rounds overlap, and a read no longer waits for the round before its own.

## What it costs

`bench/reads` ran on 82e19f7 and on the new rule by turns, three times each, on a quiet machine. Each scene had ten cores, 20 signers in five regions, three gateways, and 500 payments and 2,000 reads with a token a second, for 25 s.
The later program also had the other changes made since, so the table does not show this change alone. Times are in ms, and every run is given.

| | Scene | Before | After |
|---|---|---|---|
| A payment, p99 | Calm | 2,349, 2,335, 2,318 | 2,343, 2,335, 2,333 |
| | A silent producer | 3,494, 3,469, 2,599 | 2,361, 3,486, 3,502 |
| | 30% frozen, and the producer killed | 2,462, 2,443, 2,462 | 2,484, 2,458, 2,462 |
| A read with a token, p99 | All three | 3.6 to 5.2 | 3.8 to 4.4 |
| A read with no token, median | Calm, or a silent producer | 105 to 107 | 150 |
| | 30% frozen | 119 to 121 | 219 to 220 |
| A read with no token, p99 | Calm, or a silent producer | 178 to 187 | 173 |
| | 30% frozen | 229, 191, 190 | 230, 230, 231 |

So a read with no token now waits for the nearest 70%, where the nearest 30% did. This was not measured at peak load, or with 200 signers.

## A cost that those runs missed

After a minute with no quorum, the longest wait in the simulated scene `minute-at-peak` rose from 60.5 s to 71.7 s. A wallet that had just opened could not read its nonce, so its payment reached a gateway only after the outage, behind the whole backlog.

- Asking again sooner was not tried. The payment would still come last.
- Signing anything on an old proof would let a [restored store](restored-stores.md) pay twice: the first order takes a used nonce and is rejected, and the second, paid already, gets a free one.
- So a new wallet signs only the old proof's own nonce, unless it shares its key. That change alone brought the wait to 60.8 s, with the same seed.

The scene's wallets share their keys. A new wallet that does not, and has a batch to send, still waits for the outage to end.
That is the default, and with such wallets the scene's longest wait is still 71.7 s. `TestAfterAMinuteAtPeakWalletsThatCheckTheirStoresArePaidInTimeToo` is expected to fail. Sharing the keys had also hidden [a payment that was made twice](breaking-the-fixes.md#a-second-tester).

## What the mark also did

A review of the removed tests found that the mark had a second job. A gateway that has [lost its base node](bugs/bug-gateway-lost-base-node.md) still gives balances, and with them a token. Unmarked, that token bought `confirmed` for a transfer that was final elsewhere, with no warning, for as long as the base node was away.
Now no token excuses a lower status once the base chain has lagged for 5 s: `TestATokenFromAGatewayThatHasLostItsBaseNodeBuysNoOldStatus`. Refusing at once would make reads with a token wait at each base block, so those 5 s are left.
The price is that an older token gets no history or status from that gateway either.

## What is left

A machine that is paused stops its clocks too. Just after it wakes, a read with a token can rest on vouching that is older than it seems, though it is never older than the token.
A gateway that hears no signers still serves blocks and transfers, whose status may be higher elsewhere. It says so in `Quillway-Stale`.

## One answer to "is it ready?"

Five places judged readiness, and they had drifted apart. The doctor and the admin address passed a gateway that got blocks and refused every balance. The operators' roll call could pass a halted signer, for which
the signers then put the switch off. `internal/standing/ready.go` now answers for all five.

Package `node` had 4,146 lines. Moving this question, waiting switches, roll calls, evidence and two kinds of saved copy to packages of their own left 2,475. Waiting switches (`internal/offers`) were only moved, and are not a pure machine.
The alarms and the disk's outlook are still decided in `node`.

## What the lab missed at first

A refusal can pass for a right answer. The audit used a token to read the balances of a gateway that was cut off, so under the new rule it skipped them. Two drills took any refusal of the status for what they were waiting for.
The outside check's readers saw nothing in an outage. All of them now ask for old answers, and the outside check holds each to the age that it names.

A test that failed by chance showed one more flaw. The signers' word is weighed against the tracker, but replies are made from a state that follows the tracker a moment later. So a resumed gateway could still give a lower status in that moment.
A read with no token now waits for that state: `TestAGatewayShowsNoLowerStatusThanItsTrackerHadWhenSignersVouched`.
