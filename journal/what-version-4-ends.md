# Which losses and wrong answers rule version 4 ends

## The problem

Ten known losses and wrong answers were listed as "below rule version 4". Versions 1 to 3 are frozen, so that would settle them, if it were true. Each was checked against the code with one question: can it still happen on a network that has switched to version 4, or was founded on it?

Two could, and are fixed for those networks. Version 4 ends the other eight. Nine of the ten still happen on a network that has not switched, and [the known issues](../docs/known-issues.md) list them under a heading of their own.

## The two that version 4 did not end

### Restored files

Replicas reject an order below version 4, the network switches, and PostgreSQL's files are restored from before the rejection. The row's stamp still matched its server, and no close was on the chain, so the order was paid under version 4.

A stamp now counts only while the account has a lease. Restored tables must cross the switch again before they pay, and every unsigned order from before is then in doubt. It is paid when it is sent again. `TestFilesThatAreRestoredAfterTheSwitchPayNoOrderThatWasRejectedBeforeIt` shows it in both languages.

The cost is that a real switch raises the same doubt, for the orders that are unsigned at that moment. A caller who still waits notices nothing (`TestAnOrderThatWaitsAtTheSwitchIsPaidIfItsCallerStillDoes`), and one who was told `pending` must send again anyway. Two ways to spare those orders were weighed, and not built:

- **Trust a lease that is recent.** That rests on the database's clock, and a restored replica may claim the lease before it sees the switch.
- **Note the server's start at each save.** That is a new table, and one more guess at restores, for one moment in a network's life.

A rejected order that its caller sends again after such a restore is still paid. Nothing tells it from a first order, and it was already listed as what Quillway cannot prevent.

### A refounded network

The entry said that a network which is founded under version 4 keeps nonces. It did so only if the *old* chain had version 4. But a chain that has stopped for good cannot switch, so each of today's networks would have been refounded with no nonces, whatever the new one's version.

The last balances now keep nonces under every version. `genesis` refuses to found on them below version 4, and refuses a file from an earlier release, which has none. The wallets already handled such a network. The tests are `TestANewNetworkKeepsEveryNonceAndFence…`, `TestANetworkThatIsRefoundedFromOneWithNoRefsPaysNoneAgain` and `TestTablesWithNoRecordOfAChainBelowVersion4PayNothingOnceItIsRefounded`.

The cost is one `Reconcile` for replicas, since their old transfers are not carried over (`TestTheTablesOfAChainBelowVersion4GoOn…`).

**What has no fix** is a network that an earlier release has already refounded, even once it switches. Its genesis is fixed, and is just what a new network with those balances would have. The wallet is just what a new wallet would be. No rule can stop the one pair and let the other pay. Its two tests are still expected to fail.

E205 said "of a chain with rule version 4", and now says "of any rule version". Its test required that the file of a version 3 chain have no nonces, and now requires that it found the same network as one of version 4.

## The eight that it ends

| Below version 4 | Why version 4 ends it | Shown by |
|---|---|---|
| Fast clocks at a change of signers ([chain-5](bugs/bug-72e50e95-chain-5.md)) | Trust in retired keys goes by the base height in their last block's mark. No date is read. | `TestRetiredKeysAreBelievedByBaseHeightsAndByNoDate` |
| The base role's clock is set back ([signers-2](bugs/bug-72e50e95-signers-2.md)) | The same | The same |
| A restart lets a held change through ([members-2](bugs/bug-72e50e95-members-2.md)) | The same, so no change is held | That, and `TestNoClockHoldsUpAChangeOfSignersOnceStatusesAreSigned` |
| `final`, then `anchored`, with no fault ([signers-1](bugs/bug-72e50e95-signers-1.md)) | A status comes from a block, and a gateway must be current before it gives one. | `TestAStatusRisesWithTheBlockThatBringsItsMark`; the drill `statuses` |
| A stranded base node ([statuses-1](bugs/bug-72e50e95-statuses-1.md)) | With 70% stranded no mark is made. A stranded gateway that meets a later mark refuses. | `TestAGatewayThatLacksAMarksBaseBlockGivesNoLowerStatus`, `TestMarksStandStillAndBlocksGoOn…` |
| A paused gateway ([members-3](bugs/bug-72e50e95-members-3.md)) | With no token it must ask a quorum, and with one it must have that block. | `TestAGatewayThatNoSignerVouchesForGivesANewClientOnlyWhatIsFinal`; the drill `statuses` |
| A repeated payment after a restart ([clients-9](bugs/bug-72e50e95-clients-9.md)) | A proven head says whether the block is final. | `TestARepeatedPaymentThatSignersCallFinalIsNeverCalledConfirmed` |
| [An order is rejected while its lost transfer can win](bugs/bug-72e50e95-rejected-while-lost.md) | A rejection is a confirmed close. It beats a transfer with the same ref, and its fence ends one from before the switch. | `TestAnOrderIsNotRejectedUntilItsCloseHasWon`, and the new `TestATransferThatWasLostBeforeTheSwitchPaysNoOrderThatIsRejectedAfterIt` |

The switch has two edges, which the page states:

- **Signers who retired below version 4, or in the switch itself, are judged by dates for good.** Their last block has no mark, and cannot be signed again. So if clocks were wrong at that change, a later switch does not shorten the time for which their keys are believed.
- **Statuses go by the old rule until the first mark,** which takes about one base block. `TestNoStatusFallsAsANetworkSwitchesToMarks` covers the step to it.

## What was deleted

The two tests of the rule version in the last balances. After the switch nothing reads a stamp, so stamps go with version 3.
