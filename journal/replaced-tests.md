# The tests of 82e19f7 that are gone

Seventy-seven of that release's Go tests no longer exist by name. Each left in a commit that replaced the rule it tested. This page gives the nearest test of today's rule, so that a reviewer can see whether a promise lost its test.
They were matched by their names and commits. Their bodies were not compared, so a successor may be narrower.

## Turns: 37f8f7ad, b5d4aa78

[The ring](ring.md) replaced the suspect, the lone word and the doubling of the slack by laps.

| Gone | Nearest today |
|---|---|
| `TestAnElectionWaitsForABlockOfTheTurnItself` | `TestAnElectionWaitsUntilGatewaysCouldHaveComplainedOfABlockOfTheRungItself` |
| `TestAWinnerAnswersAtOnceForAListedGatewaysBacklog`, `TestAStandingWinnerAnswersAtOnceOnlyIfItWasTheLastToHaveItsChance`, `TestTheSuspectIsPassedOverIfItWinsInTheMiddleOfABacklog` | `TestAWinnerThatFollowsAnotherAnswersAtOnceForAListedGatewaysBacklog` |
| `TestATurnThatMadeBlocksDoesNotCountAgainstAWinnersGrace`, `TestAWinnersEarlierTurnsCountAgainstItsGraceUntilAnotherProducerMakesABlock` | `TestOnlyTheFirstWinnerOnARungHasAGrace` |
| `TestAnElectionWaitsNoLongerOnceAHandOffToEveryProducerHasFailed` | `TestAWinnerCarriesOnThoughEveryStandingProducerIsDead` |
| `TestABidderThatWinsInTheMiddleOfABacklogGetsNoVoteAtFirst` | `TestAnElectionWaitsForABacklogToDrainWhichThenExcusesNoOther` |
| `TestOneGatewaysWordCannotPassTheJobRoundAndIsNeverUsedUp` | `TestAGatewayThatHasComplainedOfEveryStandingProducerIsNotHeededAlone` |
| `TestTheSlackDoublesOnlyOnceEveryStandingProducerHasFailed`, `TestBacklogsDoubleTheSlackOnlyOnceUnlessTheyStopBlocks`, `TestEveryLapThatFailsInOtherWaysDoublesTheSlackThoughItMadeBlocks` | `TestTheSlackGrowsWithRungsThatMakeNoBlockAndFallsAtOneThatDoes` |
| `TestSwitchBlocksThatFailDoubleTheSlackOnlyOnceWhileOthersAreSigned` | `TestASwitchThatIsLeftOutDoublesTheSlackOnlyOnce` |

## Spreading blocks: 3b7a02ab

[Stripes](stripes.md) replaced trees, their lots and the busy producer's deep tree.

| Gone | Nearest today |
|---|---|
| `TestNoReportsLetAFloodOutrunRelaysThatLie`, `TestAProducerIsBusyOnlyWellAboveThePeakAndNotForLong`, `TestNoBurstTakesAStreamIntoTheDeepTreeUnlessThePromisesNeedIt` | `TestOnlyWhatSignersCanCheckLimitsAFlood` |
| `TestAProducerCannotHaveEverySignerSendEveryChunkToAll` | `TestAProducerCannotMakeAnOwnerSendWithoutEnd` |
| `TestTheHeaviestSignersBudgetGrowsOnlyForWhatAShallowTreeCarries`, `TestAnHonestProducersTreesAreAlwaysWithinWhatASignerPassesOn`, `TestTheBudgetOfBytesHoldsHoweverTheLotsFall`, `TestABusyProducerReachesEveryoneWithFiveCopies` | `TestTheHeaviestSignerSendsWhatIsForetold` |
| `TestLiarsWhoAskForEverythingGetLittleAndTakeNobodysShare` | `TestLiarsWhoAskForEverythingGetLittleAndLeaveSomeForOthers` |
| `TestOnlyTheProducersTreeForThatChunkIsFollowedAndOnlyOnce` | `TestOnlyTheProducerCanMakeANodeForwardAndOnlyOnce` |
| `TestADeepTreeReachesEveryoneWhateverTheRoundTrips`, `TestATreeReachesEveryoneWhateverTheRoundTrips`, `TestEveryoneGetsEveryChunkInOrderWithinTheBudgetOfBytes` | `TestNothingIsAskedForWhileLinksHold` |
| `TestRepairReachesEveryoneWhenMostRelaysFail` | `TestOwnersThatMissedTheirParcelsGetThemFromTheProducerAndPassThemOn` |
| `TestChunksPublishedBeforeFollowGoOutAfterIt` | `TestChunksThatOutrunTheirTurnAreKept` |
| `TestNobodyCanSpendASignersRepairsAtTheProducer`, `TestAskingOverAndOverGainsNothing` | `TestNobodyCanHaveMoreOfTheProducerThanItsOwnParcelsOnce` |
| `TestMeasureBusySpreading`, `TestMeasureMuteRelays` | `TestMeasureSpreading` |
| `TestAPeakBlockSpreadsWhicheverThirtyPercentIsMute` | `TestAPeakBlockSpreadsWhicheverThirtyPercentLie` |
| `TestALostChunkComesInTimeHoweverTheLotsFall`, `TestALostChunkComesInTimeOnceAStreamHasFourForEachCopy`, `TestALostChunkOfAShortStreamComesInTimeHoweverTheLotsFall` | `TestANodeThatLostItsLinksMidBlockIsSentOnlyWhatItLacksBeforeTheSeal` |
| `TestALargeBacklogSpreadsThoughRelaysAreMute`, `TestABlockOfLargePromisesSpreadsThoughRelaysAreMute` | `TestBlocksOfAnySizeSpreadAmongAnyNumberOfSignersThoughThirtyPercentAreMute` |
| `TestManyLightSignersAreNotDrawnBeforeTheWeight` | `TestWhateverTheWeightsAnyLiarsLeaveEnoughPieces` |
| `TestOnlySoManyStrangersAreRelayedTo` | `TestOnlySoManyStrangersAreFedAndTheyKeepNoNamedPeerOut` |

## A cold start: 2dde9c8d

The first five rows asserted that blocks go on beside a dead member. That could lose a block, so [a cold start now waits](cold-start.md), and their successors assert the wait and its remedies.

| Gone | Nearest today |
|---|---|
| `TestBlocksGoOnAfterRestartsWhileOnlySignersOrOnlyGatewaysAreDead` | `TestAfterRestartsBesideTheDeadOnlyAColdStartWaitsAndEachRemedyEndsThat` |
| `TestBlocksGoOnAfterAPowerCutThatKillsOneNode` | `TestAfterAPowerCutThatKillsOneNodeTheRestNameItAndEachRemedyEndsTheWait` |
| `TestBlocksGoOnAfterAPowerCutThatKillsOneGatewayOfTwo` | `TestAfterAPowerCutThatKillsOneGatewayOfTwoBlocksGoOnOnceItIsUnlisted` |
| `TestBlocksGoOnUnderANewSetThatHasJustStarted` | `TestANewSetThatRestartsAtOnceWithoutOneSignerGoesOnWhenOperatorsSaySo` |
| `TestANetworkIsFoundedThoughAPowerCutBeforeBlockOneKillsASigner` | `TestOperatorsCanFoundANetworkThoughAPowerCutBeforeBlockOneKillsASigner` |
| `TestARolledBackGatewayIsNoWitnessOnceItsOperatorHasSaidSo`, `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasTheMarkOfANewKey` | `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasAnOldDiskAndNoMark` |
| `TestANetworkWhoseGatewayHasNoMarkIsFoundedOnceEverySignerIsUp` | `TestANetworkIsFoundedOnceEverySignerIsUp` |
| `TestAfterAPowerCutThatKillsEveryGatewayBlocksGoOnOnceOneIsBackOrOperatorsStepIn` | `TestAfterAPowerCutThatKillsEveryGatewayBlocksGoOnOnceAllAreBackOrOperatorsStepIn` |
| `TestEverySignerNeedsOneOfSeveralGatewaysUnlessTheNetworkIsNew` | `TestAColdStartWaitsForEveryListedGatewayThoughTheNetworkLooksNew` |
| `TestThoseWhoLostTheirDisksAreNoWitnessesUnlessNobodyElseIsLeft` | `TestThoseWhoLostTheirDisksHaveRepliedAndTheWaitForTheOthersGoesOn` |
| `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsOtherWitnesses` | `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsAQuorumOfOthers` |

## Clients: 8016a8af, 3c71672f

A client no longer credits past a hole that its caller has not accepted, or calls an unknown account empty.

| Gone | Nearest today |
|---|---|
| `TestAnOmissionBeforeAHoleComesToLightOnceTheHoleIsFilled` | `TestAnOmissionBeforeAHoleIsCreditedOnceTheHoleIsFilled` |
| `TestAHoleInThePastAndADeadGatewayStopNoCreditAndNoStatement` | `TestAHoleInThePastCanBeAcceptedWhileAGatewayIsDead` |
| `TestALiarThatClaimsToHavePassedAHoleInThePastStopsNoCreditAndNoStatement` | `TestAHoleInThePastCanBeAcceptedThoughALiarClaimsToHavePassedIt` |
| `TestACallerIsToldWhenAHoleLeavesPaymentsUnproven` | `TestAHoleIsReportedOnlyIfEveryGatewayHasItAndNeverPassedOver` |
| `TestAnAccountIsEmptyOnlyIfEveryGatewayThatIsUpToDateSaysSo` | `TestAnAccountThatGatewaysDoNotKnowIsNoBalanceOfZero` |
| `TestADeadGatewayHoldsUpNothingButTheBalanceOfAnAccountThatWasNeverPaid` | `TestADeadGatewayHoldsUpNoCallAboutAnAccountThatWasNeverPaid` |

## Reads: 27d2f97a

A gateway that no quorum [vouches](vouching.md) for now refuses, where it used to mark its token.

| Gone | Nearest today |
|---|---|
| `TestAGatewayThatMayBeBehindServesOnlyTokensAndDeniesNothing`, `TestAGatewayWhoseBaseNodeIsSilentMarksANewClientsToken` | `TestAGatewayThatNobodyVouchesForSaysNothingOfThePresentWithATokenOrWithout` |
| `TestAStalledGatewaysStatusIsNoOlderThanAMarkedToken` | `TestAnOldAnswerIsNeverOlderThanTheToken` |
| `TestAGatewayThatIsNotSettledSaysThatTheStatusOfAResentTransferMayBeOld` | `TestAGatewayThatHearsNoSignersSaysThatTheStatusOfAResentTransferMayBeOld` |
| `TestAGatewayThatHasLostItsBaseNodeIsNotReadyAndMarksANewClientsToken` | `TestAGatewayThatHasLostItsBaseNodeIsNotReady` |
| `TestAGatewayIsCurrentInAStallOnlyWhileOverThirtyPercentVouchForIt` | `TestAGatewayIsCurrentInAStallOnlyWhileAQuorumVouchesForIt` |
| `TestLiarsAndALateSignerCannotVouchAgainstAnAnchor` | `TestNotEvenAQuorumCanVouchAgainstAnAnchor` |
| `TestLiarsCannotMakeAGatewayPassOnTooFewOfTheSignersAnswers` | `TestAGatewayPassesOnEachSignersAnswerOnceWhateverLiarsSay` |
| `TestAGatewayIsCurrentInAStallThatBeganInTheMiddleOfABlock` | `TestAGatewayKnowsOfAStallThatBeganInTheMiddleOfABlock` |
| `TestAGatewayOutOfTouchProbesOnlyThoseItKnowsAndEachOnceAtATime` | `TestAGatewayOutOfTouchAsksOnlyThoseItKnows` |

## Keepers and storage: 595f7a30, f154d247, 1c2b66d9, 75557414

The settings now name [the keepers](keepers.md), so signers no longer learn who shares a bucket.

| Gone | Nearest today |
|---|---|
| `TestASignerReleasesOnlyWhatEnoughGatewaysKeep` | `TestASignerReleasesOnlyWhatEveryKeeperHas` |
| `TestNoLiarsMakeASignerDropWhatTwoHonestGatewaysLack` | `TestNoLiarsMakeASignerDropWhatOneHonestKeeperLacks` |
| `TestAGatewayThatIsAwayStillSharesABucketThatIsRenamed`, `TestASignerThatRestartsStillKnowsThatADeadGatewaySharesABucket`, `TestANewDiskLearnsFromEnoughSignersThatADeadGatewaySharesABucket` | `TestADeadGatewayThatIsNoKeeperHoldsNobodyUp` |
| `TestRetiredKeysCannotForkANodeThatReadsASecondSimulator` | `TestRetiredKeysCannotForkANodeThatReadsAStrangersSimulator` |
| `TestANodeWithNoHistoryMeansToHaveTheBlocksThatAreNotFinal` | `TestAGatewayWithNoHistoryProvesFinalWhatWasPaidWhileItWasAway` |
| `TestASnapshotWritesKeysOnlyIfTheOneThatItReplacesLacksThem` | `TestASnapshotWritesOnlyNewKeysAndDamagedOnes` |
| `TestATipIsAnnouncedAfterItsHeadIsSavedAndBeforeItIsShown` | `TestATipIsAnnouncedBeforeItIsShown` |

## Locks and dates

[Giving up a lock](bugs/bug-72e50e95-giving-up-a-lock.md) now needs witnesses. So `TestALiarCannotHoldSignersForEverToAPledgedBlockThatIsLost` and `TestALiarWithALostLockCannotTurnRestartsIntoAColdStart` demand that the signers name the liar and wait, and that blocks come after `stop-waiting`.
Since [dates follow the signers](dating-by-the-signers.md), two rows of `TestADateFollowsTheClockOrWaitsForIt` expect an old date to be signed. `TestATurnEndsAsSoonAsItsDatesFallWellBehind` holds what they held.

| Gone | Nearest today |
|---|---|
| `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsAQuorumOfOthers` | `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsOtherWitnesses` |
| `TestAProducerDistrustsItsClockForOneTurnAtATime` | `TestAProducerDatesByTheTimeThatOverSixtyPercentHaveReached` |
| `TestAProducerThatDistrustsItsClockDoesNotMakeUpForOldDates` | `TestAProducerWhoseClockIsAheadDoesNotMakeUpForOldDates` |
| `TestASealThatIsPutOffMovesItsDateUnlessTheClockIsInDoubt` | `TestASealThatIsPutOffMovesItsDateByTheSignersClocks` |

## Changes of keys

[A rekey](keys-and-openers.md) is longer than any hold. So `TestTheLongestTransferIsAHold` became `TestTheLongestHoldHasWeightFour`, with the same figures, and `TestTheLongestTransferIsARekey` holds the new bound. Two more flags share the nonce's word, so the test of the fence tries nonces up to 2^58, where it tried 2^59.

## Quick hand-offs

[These rules](shorter-and-rarer-hand-offs.md) changed on purpose, and their unit tests with them. No drill was changed.

| Was | Is |
|---|---|
| `TestAnElectionWaitsAWhileForAWinnerThatHasJustRestarted` | `TestWithAWindowAnElectionWaitsUntilItsWinnerAnswers` and `TestAWinnerAnswersOnlyIfItCouldLeadAtOnce`. The wait has no end now, so E313 is narrower. |
| `TestAWindowsStreamsAreSpreadAtOnceAndOutlastAnElectionButNoHandOff` | `...AndOutlastTheirTurnOnlyBriefly`: 200 ms after a hand-off, where it was none. |
| `TestTheGuardTellsAHeightThatItPassedOverFromASecondSignature` | `TestTheGuardSignsAHeightThatItPassedOverOnlyOnceAndOnlyIfItIsSureOfThat` |
| `TestWithAWindowASuccessorKeepsTheJobOnlyWhileItWorksABacklogOff` demanded an excuse of half the slack where there was no backlog | It demands none. |
| `TestAComplaintCountsFromAnywhereInTheWindow` had one gateway at the shorter limit | It has a wait of a minute. `TestWithAWindowOneGatewaysComplaintCountsOnlyAtTheLongerLimit` and `TestAGatewayThatIsBehindAnswersForThatPartOfAWait` hold the limits. |

## A payout's parts

[An order holds one bulk transfer](keys-and-openers.md#two-people-approve-a-payout), so no scene has a later part. `TestTwoPeopleApproveOnePayoutOffline` pays 1,980 rows in several orders, where it paid 8,000 in one.

| Gone | Nearest today |
|---|---|
| `TestNoPartOfAPayoutIsSentBeforeTheOneAheadIsConfirmed` | `TestAnOvertakenPayoutPaysNoRowAgain` |
| `TestAnOldPartOfAPayoutThatIsSentOutOfTurnPaysNoRowAgain`, which was expected to fail | `TestAnOldPayoutThatAStrangerSendsPaysNoRowAgain` |

**Checked by another, who compared their bodies: as strict, for orders of one part.** Both successors also demand `rejected` for the bare bytes, after the window has forgotten the row. The command's test still kills twice, overtakes an order, and counts the balance to the cent. The cases of a file that went (a gap, another fee, expiry or signers) each need a second part, and any second part is now refused. What was lost is a kill between two parts, which a payout of several must test again.

## A fee that was a guess

TypeScript's `under rule version 4 too, and no payment waits for another` expects a wallet with no limit to leave its payment pending after the fee rises. On a busy machine it once paid. By reading, its first payment had gone early, at a guessed fee, which the wallet then rightly raises to the first price that it proves. That needs one gateway to answer late, and 16 more tries did not bring it about. Preparing the wallets was the wrong cure: a remembered price is a guess too, and gave the same failure 20 times in 20. Each client now ends its survey first, so no payment goes early. The assertions are the same.

**Checked by another: as strict.** It fails if a wallet with no limit raises a proven fee, and if one passes its limit. It no longer meets a guessed fee by chance, and `once.test.ts` fails if that is never raised.

## A status above the one waited for

TypeScript's tests of keys, prices and HTTP/2 demanded exactly `confirmed` from a real devnet. On a starved machine one got `final`, which is a true answer to that wait. They now take either, as the tests of pockets and payouts did. `marks.test.ts` and `vectors.test.ts` still hold a client to the exact status that it can prove.

**Checked by another, by reading: as strict in what they are about.** `pending` and `rejected` still fail, and so do a wrong fee, amount or reason. They no longer notice a status that is too high. `marks.test.ts` does for a payment, and `vectors.test.ts` for a receipt.

## A payout in parts again

[A payout may have many parts](payouts-in-parts.md), so the cases that demanded a refusal of a second part, or of too many rows, went with that limit.

**Checked by another, who compared their bodies: as strict.**

| Test | Verdict |
|---|---|
| `TestAnOvertakenPayoutPaysNoRowAgain`, `TestAnOldPayoutThatAStrangerSendsPaysNoRowAgain` | They still demand `rejected` for the bare lead, and count the payments or the balance. The row at risk is now in a later part, which is the harder case. |
| `TestTwoPeopleApproveOnePayoutOffline` | It kills between two parts again, and makes sure that the run was unfinished. It still overtakes an order, and counts to the cent. An edited file is now given only to `order sign`, and not to `show` or `submit`. The kill at 150 ms, which could fall anywhere, is gone. |
| `payout.test.ts` | Every balance is still exact. Its four bad files became 18 in `ledger/testdata/payout.json`, which both languages read. |
| `TestARemittanceIsPickedUpAndAnotherRefundedAsTheGuideSays` | It holds six balances where it held five. The last hold is smaller, since Maria has only the pesos that she bought. Without the refund her balance would be wrong. |

## An old chain's restore

`TestInSimulatedTimeAnOldChainAcrossRegionsResumesAfterEveryNodeLosesItsData` took the place of the script `backup-1.sh`, when [that bug was fixed](a-whole-backup.md#the-newest-links).

**Checked by another: as strict.** The script allowed the first payment 60 s. The test allows the first block 60 s, and every payment that was sent meanwhile 15 s. It also audits the run, and fetches old transfers. With the bug put back, blocks came after 34.3 s and the backlog cleared after 34.6 s, so it failed; without, both took 3.1 s or less. So it is the 15 s that catches the bug, and that target must not be dropped from `Resume`. What went is the cost in processor time, which a simulation cannot see.

## Overloads among quick blocks

[Gateways now judge an overload](hand-offs-that-breed.md), so two tests of the signers' rule went: `TestWithAWindowAnOverloadCostsOneLapAndThenFewHandOffs` and `TestWithAWindowAHostileProducerGainsLittleByFeigningAnOverload`. The nearest are in `heldover_test.go`.

**Checked by another, who compared their bodies: weaker, as the rule is.** The new tests hold the new rule's limits closely. In `--quick`'s times:

| The old tests demanded | The new ones |
|---|---|
| A lap is an overload only if every producer carried a heavy load | Any lap that leaves a backlog is one. |
| A producer that carries little has no such excuse | It has one, for up to 4 s. |
| A producer whose first blocks were late has not been tried | It has, unless the backlog was gone as its turn ended. |
| No overload excuses a wait of over 2.4 s | Each successor may add 2.4 s to the wait that it found. |
| The job moves within 9 s | It moves after 16 to 24 s of level waits. |

[What that costs](breaking-the-hand-offs.md#how-long-a-producer-can-censor) was measured.
