# One lying gateway made `Incoming` skip a payment for good, and falsified a statement

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway left one payment out and gave the next. The cursor passed it, with no error. A statement lost credits in the same way, and a false `from_height` hid payments from the account too.

**Cause.** Nothing tied an account's history to its balance, and the start of a period was a gateway's word.

**Fix.** In Go and TypeScript an audit (`client/audit.go`, `audit.ts`) holds both to proven balances. Nonces show any payment out that is missing, and all else adds to the balance. So movements that lead from a known balance to a proven one are all that there are.

- The cursor carries the balance and nonce. One without them is read from the account's beginning. If its position in the state proves that the genesis lacks it, it began at 0.
- If the sum is short, fees earned are looked for, then each gateway has its turn for 16 s, and then the error is `ErrOmission`. The cursor has not moved.
- Payments that must be anchored or final are found while confirmed, and fetched again against that list.
- Payments before a hole, or in a backlog too long to hold, are compared with every gateway that answers and then given. Their cursors carry the sum, so an omission gives the error later.
- The start of a period is proven by the date of the block before it. A hole cannot reach beyond the proven balance.

That left two places with no known balance: [an account of the genesis](#an-account-of-the-genesis), which has been closed since, and [the part just after a hole](#just-after-a-hole).

**Test.** `client/audit_test.go`, above all `TestAnOmittedPaymentIsCreditedOrAnErrorSaysSo` and `TestAStatementOfAnyPeriodIsHeldToAKnownBalance`; `omissions.test.ts`.

**Cost.** A credit takes one more round trip, and the feed also reads the account's payments out. A wait for `final` reads each payment twice, and stands still at a halted gateway. A long backlog is read from every gateway, and a dead one delays it by 4 s and twice the time of one part, once a minute. A statement with no `Next` to start from reads the account's whole life. A producer's account fetches its blocks. Cursors have more fields.

`bench/receive -blocks 6 -repeats 1 -signers 4` credits 30,000 deposits, with a restart half way. These are credits a second, from one run of each version on four cores of a busy machine. [The earlier figures](../receiving.md) are of the code before this fix.

| Client | Confirmed | Anchored | Final |
|---|---|---|---|
| Go, before and after | 30,710 and 17,841 | 23,293 and 11,597 | 23,473 and 11,227 |
| TypeScript | 6,543 and 4,050 | 6,624 and 2,685 | 5,884 and 2,876 |

**Three flaws of that fix** let one gateway stop credits, in Go and TypeScript.

- A cursor with no balance is read from the account's beginning, and so is a statement. If that met a hole while another gateway was dead or far behind, it waited for ever. The others now get 16 s to fill such a hole, and then no balance is known, as if they were not listed. So a liar can bring that about with a false hole while no honest gateway answers. `TestAHoleInThePastAndADeadGatewayStopNoCreditAndNoStatement`.
- A liar could leave a payment out, and then draw out the search for fees: with a tenure as long as the chain, or with pages that each went back one block. The first false block now ends its turn, and it gets a minute for its pages. `TestAFalseListOfTenuresStopsNoCredit`.
- A liar's refusal in that search ended `Incoming`, if the honest gateway was busy just then. It now counts as an omission, so each gateway has its turn. `TestARefusalToListTenuresEndsNoCreditsWhileTheHonestGatewayIsBusy`.

**A fourth flaw.** With a true hole before a cursor that has no balance, or before a period, a liar could claim to have passed it. The sum was then short for good, and every call ended with `ErrOmission`, though nothing that was asked for was missing. If a gateway has named such a hole, and no gateway's turn mends the sum in 16 s, the client now goes on with no known balance, as if all had named it. A hole in the blocks that are asked for still gives the error. `TestALiarThatClaimsToHavePassedAHoleInThePastStopsNoCreditAndNoStatement` and its twin show it. A liar gains nothing new by naming a false hole, since any honest gateway that answers mends the sum.

**A fifth.** Two refusals by one liar, with the other gateway's bridged hole between them, counted as every gateway's, and ended `Incoming` or a statement. The count now starts again at such a hole. `TestALiarsRefusalsOnBothSidesOfAHoleEndNoCredits` and its twin show it.
One liar's refusal to say where a period begins also ended a statement, if the honest gateway was busy just then. That now takes every gateway's: `TestARefusalToDateAPeriodEndsNoStatementWhileTheHonestGatewayIsBusy`.

## An account of the genesis

**Found by** the developer of the first fix, who left it open. A developer found the wrong cursor and the empty account, reading the code.

**How it showed.** The genesis has only the root of the opening state. So "opened with 100 and was paid 500" and "opened with 600" gave a client the same proofs, and a lone liar could hide the 500 with no error.
A first attempt refused every cursor with no known balance. Honest gateways then credited no account of the genesis from its beginning, so that was given up.

**Fix.** `balances.bin` is the state at block 0, and each of its pieces has its path to the root. A gateway now makes a proof of one account from it (`GET /v1/accounts/{address}/opening`).
Both clients check that proof against the genesis, and start the audit there. A devnet's genesis names the balance itself.

- A liar gains nothing by refusing the proof. If every gateway refuses, `Incoming` ends with `ErrNoOpening`, and a statement says that it is not complete. One refusal does not end `Incoming` while another gateway may yet answer.
- A cursor whose balance was too high, such as a mistyped one, used to be treated as having none, so a liar could hide a payment from it too. It is now read again from the account's beginning.
- Fees below the reserve go to the network if the producer has no account. The audit took a balance and nonce of 0 to mean that, but an account of the genesis exists even with 0. Its statement would now have failed for good, so its fees always count.

**Test.** `client/opening_test.go`, `TestALoneGatewayOmitsNoEarlyPaymentToAnAccountOfTheGenesis`, `TestAnOpeningBalanceIsProvenFromTheBalancesFileAfterItHasChanged`, and three in `omissions.test.ts`. The empty account is tested only in Go.

**Cost.** Gateways must keep `balances.bin`. If none that a client lists has it, the client must be given a known balance, even to go on after a hole. A proof has the gateway read one piece of 3 MB and hash it twice.
An account of the genesis is now read from its beginning, like any other, unless the caller gives a known balance.

## Just after a hole

This was open in 82e19f7, as told here. [`Incoming` now stops there](../proven-stretches.md).

A cursor with no balance, after a hole, true or invented. Up to the first proven balance the gateways are only compared. One that was away is asked again for as long as the call lasts, and if it proves more the error follows.
`Incoming` tells `OnError` which blocks are unproven, and a statement says that it is not complete. A caller that starts from the beginning, or from a known balance, gets there only by choosing to pass a `HoleError`.
`TestALoneGatewayOmitsNoPaymentJustAfterAHole` shows it.

Say that block 1 is lost, and the proven balance has grown by 504. "1 in the hole, then 500 and 3" and "501 in the hole, then 3" give the client the same proofs. Only two things could tell them apart:

- **A proof of the balance at the hole's end.** An honest gateway has none. It keeps two recent snapshots, and a hole can appear at any old height, when a bucket loses an object. It would have to keep the whole state of every block,
  or undo every later block for each request. So a client could not insist on that proof, and a liar would simply not give it.
- **Every transfer of every block since the hole.** That is sound, but at 5,000 transfers a second it is about 70 GB for each day since the hole. No wallet can fetch that.

To refuse such a cursor instead was tried. Nothing after a true hole is then ever credited, even through honest gateways, and a client with one honest gateway must work.
