# Trying to steal money

A tester who had written none of [rule version 2](money.md) played a thief, a rogue freezer and seizer, a lying gateway, and a stranger who wants producers blamed.
The networks were devnets of four signers on loopback, and the liar was a proxy in front of an honest gateway. Each case ran once, on a very busy machine, so this page has no timings.

No money was lost or made on the chain. Every fault was in a client or a command.

## What broke

| Fault | Seen | Fix |
|---|---|---|
| **`notify` took a half-written file of accounts for the whole.** The guide says to rename, but `>` is what people type. | One deposit got no webhook. The next came with the ref `cust-12`, for `cust-123`. | A file that is written over, and has lost or changed a row, counts once it has lain still for 10 s. |
| **One lying gateway made `admit` release a thief,** even beside an honest one. It left out the freeze, which moved no money, so the statement still added up. | The frozen account was admitted. | At first every gateway was asked; now [the rules see to it](#admission-in-the-rules). To have each freeze pay one unit would prove it, but shows as a deposit, and misses older freezes. |
| **`admit` unfroze accounts that could send already.** That could only undo a freeze that came while a nightly list was being checked. | By reading; the test counts the unfreezes. | They are left out, which also saves their fees. |
| **A liar could use up [the survey's](client-decision.md#retired-keys) second in small pieces,** by answering just before each call's deadline. | In simulated time, Go believed a balance from retired keys, though the honest gateway answered in 100 ms. TypeScript never heard that gateway either. | A survey outlives the call that began it. That also removed the sum of waits. |
| **In the block that brings version 2, an issuer was "never paid".** | `currencies` showed the whole new supply as in circulation. | A client waits for the next block. |
| **A gateway that withheld the settings passed cents off as dollars,** if the first currency was named after the genesis. | `balance` printed `100000000000` for a thousand million dollars. | It adds "of the smallest unit". |
| **A `send` that had waited in vain for the settings said that another process held its store.** | Exit status 1 for a payment that an earlier run had signed, where 82e19f7 gives 2. | A free store opens even after the deadline. |

## What held

| Role | Tried | Result |
|---|---|---|
| Thief | An order with its amount, currency or kind altered; one signature twice, or alone; another chain's; a replay under other keys of the policy; sums that overflow; pesos to dollars and back. | Refused, or paid once. Forged copies did not keep the true one out. |
| Rogue roles | The peso freezer and seizer on dollars; freezing or seizing the network's account; seizing a frozen issuer, or an account that is not frozen; a stranger's seizure; unfreezing oneself. | Refused. |
| Stranger | Thirty rounds of the longest transfers from forty accounts, half of them in conflict between two gateways, under freezes that flapped and seizures. | No hand-off. |
| The switch | Under version 1, money to the future issuer, freezer, a customer, and the network's accounts of currencies 1, 63 and 200. | All of it became fees in dollars. The audit passed, and a policy's dollars stayed its own. |
| Lying gateway | The only gateway of `notify` dropped, doubled and reversed transfers, and gave the block before. Another changed the decimals. | Each deposit came once, and the settings were refused. |
| Restored store | A backup lacked the rent, and a freeze, a seizure and an unfreeze had followed it. | It stopped, and the rent stayed paid once. |
| [Signed false index](auditing-indexes.md) | In a special build, one gateway left a payment out of the indexes that it signed. The other shared its bucket, and came back with an empty disk. | That one said `catching_up` and then `final`, never `not_found`, and found the index false. |
| [Lying keeper](keepers.md) | In that build, one keeper claimed every block while the other was dead for 148. That is a short absence. | The signer dropped none until the other was back. |

[Another tester](breaking-the-fixes.md#a-third-tester) tried retired keys, a restored store in an outage, a keeper that lies to a borrower, a statement from which a seizure is left out, and the store in PostgreSQL.

## Admission in the rules

Asking every gateway did not mend `admit`. It still released a thief if all of them hid the freeze or denied the account, or if the freeze came while it ran. The cause was that the state could not tell an account that was born frozen from one that the freezer froze.

| Option | Verdict |
|---|---|
| Read the freezer's own history, which its nonces prove whole. | It grows with each admission, and leaves the race. |
| Have a freeze use up a nonce of its receiver. | Statements prove themselves whole by nonces, and would lack one. |
| **A second flag, *unadmitted*, and a kind, *admit*, that opens only an account which has it.** | Chosen. A freeze, an unfreeze and a seizure each clear the flag. It is bit 62 of the nonce, so no record grows. |

An admission of any other account is valid and only pays. If it were refused, one frozen customer would hold up the freezer's later nonces, and its freezes with them. So a confirmed admission does not prove that its account can send; the balance's proof does.
The command reads no history now. It reads each account only to save fees, and to name one that would stay frozen.

## Two smaller fixes

- `balance --allow-stale` printed bare digits in an outage, on a machine that had never seen the currency's name. It now adds "of the smallest unit", unless the settings are still the genesis's.
- `notify` could still give half a ref from a file that was appended to, new, or read at the start. A block that concerns a last row with no line end now waits until the file has lain still for 10 s. Making every block wait would stall a feed whose file is often rewritten without one.

## What is left

- In a first currency with a freezer, a producer's tips can be frozen and seized like anyone's money. That is by reading.
