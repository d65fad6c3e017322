# A gateway that was resumed from a snapshot with its memory took back what it had shown

What this page calls open was later closed by [one rule for reads](../vouching.md), which also says what is left. The rest is as it was written before that.

**How it showed.** A check from outside put a gateway back to an earlier moment, with its memory and clocks. With no token, `/v1/status` then gave height 23 after 52, and a final height of 0 after 17.
A transfer that had been `final` was `anchored`. Balances and `not_found` were right, and so was every read with a token.

**Cause.** Nothing inside such a machine shows that it has gone back. Balances [wait for the signers](bug-gateway-paused-machine.md), but the status did not, nor did a look-up that found its transfer.

**Fix.** A first attempt made both wait as balances do. The final height still fell, for 3 and 4.5 s, since signers vouched only for blocks. Signers now name their final height too.
With no token, every read that shows something not yet final waits until signers with over 30%, asked after it came, have no more blocks and no higher final height than the gateway.

**Test.** `TestAGatewayThatIsResumedInReachOfTheSignersTakesBackNothingThatItShowed`, `TestAGatewayIsSettledOnlyIfSignersHaveNoMoreBlocksAndNoMoreThatAreFinal` and `TestAGatewayThatIsResumedAndCutOffSaysThatItsAnswersMayBeOld`.

**Cost.** Such a read takes [a round trip to the signers](bug-gateway-paused-machine.md#what-it-costs-measured). In the first 8 s after a gateway or its base node falls behind, such a read at first waited for up to 5 s. A signer's report has one more field.

**Checked again.** In two more runs of the check from outside, with nothing cut off, the height no longer fell. The final height still fell in 7 replies, each after the whole 5 s and with the warning below.
The cause was the call to the base node that was open at the snapshot. Its answer had gone to the copy that ran on.

**Second fix.** Once signers with over 30% name a higher final height than the gateway's, it drops that call and asks anew. Until it has as much, it refuses each read with no token that could show one of those blocks as not final.
Liars alone have too little weight to cause either. The tests are `TestAGatewayAsksItsBaseNodeAgainOnceSignersSayThatMoreIsFinal`, `TestAGatewayThatKnowsThatMoreIsFinalTakesNoStatusBack`,
`TestAGatewayThatIsCatchingUpWithTheSignersGivesNoLowerStatus` and `TestLiarsCannotMakeAGatewayThinkThatItIsBehind`.

It costs availability. A gateway that has lost its base node, while signers have not, refuses lists, histories, streams and such look-ups to clients with no token. It still serves balances and takes payments.
The shipped clients follow incoming payments with no token, so they then need another gateway for that.
While signers say nothing, as when they all start, a read now waits for 1.5 s and not 5, since monitors give the status 2 s. One that is known to be behind waits for 3.5 s, since the shipped clients give it 4.

**Two flaws of the second fix.** The status of a gateway that was behind waited for those 3.5 s too, so a monitor took the gateway for dead. It now waits for 1.5 s at most: `TestTheStatusOfAGatewayThatIsBehindComesWithinAMonitorsPatience`.
And a stalled gateway gave its status to a client whose marked token had more of the base chain than it had: `TestAStalledGatewaysStatusIsNoOlderThanAMarkedToken`.

**A transfer that is sent again** was still told a lower status: `confirmed` after `final`, or `pending` if the gateway lacked its block. The reply to a submission with no token now waits for the signers, for up to 1.5 s, in three cases:

- The transfer was already in a block that is not final.
- The reply would be `pending`. The gateway cannot tell a new transfer from one in a block that it has forgotten.
- Signers have said that the transfer's block is final, and it is not final here. If that lasts, this transfer alone gets `behind`.

The tests are `TestAGatewayThatIsResumedTakesBackNoStatusOfAConfirmedTransferThatIsSentAgain`, `TestAGatewayThatIsResumedTakesBackNoTransferOfALaterBlockThatIsSentAgain` and `TestOnlyATransferThatSignersShowToBeFinalIsRefusedWhenItIsSentAgain`.
A submission that does not ask to wait now takes a round trip to the signers, and a second while the gateway's base node is away. Its transfer is passed on first.

**A transfer that was confirmed during its own wait** was still answered at once, and so could be told `confirmed` after `final`. A refusal such as `insufficient_funds` did not wait either, though a forgotten block held the transfer.
The first block after a snapshot looks just like a new one. So these replies now wait, for up to 1.5 s, until signers that were asked after the request came have vouched for the gateway. The three cases above then apply.
The tests are `TestATransferThatIsConfirmedDuringItsWaitIsFinalIfTheSignersThenSaySo`, `TestAGatewayThatIsResumedTakesBackNoFinalStatusAtTheEndOfAWait` and `TestAGatewayThatIsResumedDoesNotRefuseAConfirmedTransferForFundsThatItHasForgotten`.

The shipped clients send no token with a payment, so this costs payments time. Signers are asked twice a second anyway. A payment that is confirmed before the next such answer takes a round trip to them more, and so does such a refusal.
That has not been measured at peak load. A gateway that has lost its base node confirms as soon as any other: `TestANewPaymentsConfirmationDoesNotWaitForTheBaseChain`.

**`anchored` could be taken back too,** if nothing had become final since the snapshot. Signers now also name their anchored height. While they have more of the base chain, it counts as the final height does, at the same cost:
`TestAGatewayThatKnowsThatMoreIsAnchoredTakesNoStatusBack`.

**Found by** a check from outside, on real processes. Developers found the later flaws, reading the code.

**Still open.** A gateway that is cut off, or that hears too few signers in those 1.5 s, answers as before, but with `Quillway-Current: false`. So does the status of one that has lacked a block for 5 s, or a final height for 8 s, since its operator needs to see why.
A resumed gateway whose links take over a second to come back is cut off for that time.
It sees just what any gateway sees that is cut off. That one has promised to say `cut_off` in its status, and to answer `pending` to a transfer, so no rule can keep both promises.
`TestAGatewayThatIsResumedFromASnapshotTakesBackNothingThatItShowed` is expected to fail.

**What cannot be fixed.** If over 30% of the weight is resumed with the gateway and cut off from the rest, they all see just what they saw at the snapshot. The check then got balances that were 18 s old,
and `not_found` for a confirmed transfer, for the whole cut. [The guide](../../docs/operate/found.md) now forbids resuming memory.

## Two waits that those fixes brought

- **Found by** a tester, on real processes: at a gateway that got blocks but heard no signer, every confirmation waited 1.5 s for nothing. A gateway that has long been unvouched for now counts that time from the request's start: `TestAGatewayThatHearsNoSignersAddsNothingToALongWait`.
  At first it did not wait at all. Another tester paused a gateway for 11 s, and it then refused a final payment for lack of funds: `TestAGatewayThatWasPausedHearsTheSignersBeforeItAnswersAResentTransfer`.
- **Found by** CI: in the drill `abuse`, on starved cores, a new stream with no token was once refused as `behind`. A read has 1 s to see the newest block shown, and its wait for the signers was counted in that.
  It no longer is: `TestAWaitForTheSignersLeavesAReadItsTimeToReachTheNewestBlock`. That this was the drill's cause is inferred from the refusal's text, since it was not brought about again.
