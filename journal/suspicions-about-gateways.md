# Suspected wrong answers about gateways

Reviewers and testers of 72e50e95 left these leads. Three walks looked for more of their kind.

## The walks

- **A damaged or stopping gateway.** `TestEveryRouteOfADamagedGatewayIsRightOrSaysToAskAgain` fails or zeroes the reads of blocks, heads, the base chain, or all files. Each route and the stream must answer as a sound gateway does, or say to ask again. It found [one wrong answer](bugs/bug-72e50e95-evidence.md). It has no bucket, and its index is small enough to stay in memory.
- **The Go and TypeScript clients.** `TestNoCallTakesAGatewayThatCannotKnowForAnAnswer` and `unsure.test.ts` list the calls by reflection. Each route of each call fails in turn, in four ways. The answer must be the true one, or decide nothing. They found nothing, also when calls ran for 25 s in place of 0.3 s. They have one gateway, no liar and no hole, and only repeat a payment.

## Fixed

None of these was shown on real processes, but for the second.

| Lead | Fix and test |
|---|---|
| A gateway that was one block behind called the next epoch's switch `bad_signature`, for good. | It asks the signers first, as for `not_found`. `TestASwitchIsNotCalledBadlySignedByAGatewayThatIsOneBlockBehind` |
| `Quillway-Stale` named a height one below its answer's. | The height was then read as the reply left, which caused [ledger-5](bugs/bug-72e50e95-ledger-5.md). |
| A panic in the outbox would leave up to 255 other requests waiting. | They get `unavailable`. No input is known to panic, and the outbox would still be left as it was. `TestAPanicInTheOutboxLeavesNoGatheredTransferWaiting` |
| A wait by id forgot `Prefer: wait`. | It is read before the wait. `TestAWaitForAnIDStillPrefersToWaitForTheSigners` |

Empty filters, a number in a batch, and the token of a refused stream had been mended already.

## Left, after reading the code

| Lead | Why |
|---|---|
| At its timeout, a pending transfer's receipt is `not_found`. | There is no receipt then, and the detail says `pending`. |
| Marked addresses share seven of the eight bytes by which streams find them. | Each candidate is compared in full, so it costs only time. |
| A damaged head ends the search for the last election at a start. | That only shortens a first wait for the base node. Each read still weighs its token, or the signers' statuses. |
| Linux before 5.4 reports no send window. | A full link is not found there, which delays payments and changes no answer. |
| With a token, a status can lag for 5 s, and a paused machine can give an old balance. | Neither is older than what the token's client has seen. To close them, every read would wait for the signers, as one with no token does. |
| A liar can deny an account, or leave entries out of a history. | No proof shows absence. The clients give those as a gateway's word, and `Incoming` proves that payments add up. |
| After a reorg nine deep, less was final. | The promises assume none of six. |
| `verify` passes a JSON reply that says `final`, whatever the base node says. `receipt --wait final` with no base node exits with 0. | Both print only the status that is proven. A base node that is behind looks just like made-up headers. |
| A receipt that became final just before its signers retired can be refused, if miners dated blocks ahead. | The verdict is `retired`, and the receipt can be fetched again. Any allowance would be as long a time for retired keys to forge one. |
| Once in 30 runs, a gateway refused connections after a pause. | It was not a crash in 84 pauses of 3 to 36 s on real processes, each with 20 payments sent again as it woke. Gateways did end, of SIGHUP, when the script ran on after its shell had gone. The kernel sends that to an orphaned process group with a stopped member. That fits the report, whose log was lost. |
| Once, btcd counted five confirmations for a final anchor, in the middle of a reorg. | It was not tried again. |

## A gateway that was cut off took its own token

That lead is [fixed](bugs/bug-72e50e95-own-token.md).

## A rival's anchor passed for final

That lead has [its own page](bugs/bug-72e50e95-rival.md).
