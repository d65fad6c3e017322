# Tests that got easier

A model that read the history from 82e19f7 to 72e50e95 listed 21 tests that had got easier. Another, which wrote neither version of any, judged those below. A verdict is from reading, unless it gives runs.
The drill `overload`, a gateway's word, the slow link, the carrier and [three tests of clients](bugs/bug-72e50e95-softened-clients.md) were dealt with apart.

## Restored

| Test | Verdict |
|---|---|
| The attack `worst-of-one`, which had been given 10 s | **Restored.** It is among the others again, with their 9 s, and takes 8.5 s. That is one replay: no new search was run, so the known issues keep 9.3 s. |
| Five saved attacks that were written over | **Restored,** as `*-earlier.json`. All are within their limits. |
| The saved attacks under rule version 1 | **Restored, and it had hidden a regression.** 37 of 39 are within their old limits. `outsiders-3` and `outsiders-4` take 7.8 s, against 7 s. That is [now fixed](bugs/bug-72e50e95-held-election.md). Three hostile standing producers reach 25.6 s, within the old 29 s, which the known issues had stopped saying. |
| `TestCrawlingDisksAtEverySignerCostOnlyTheirOwnDelay` | **Restored, outside CI,** since its p99 once ranged from 32 to 152 s. `QUILLWAY_SHOW_KNOWN_BUGS=1` runs it. It passed three runs of three, at 23.8 s, which is too few to trust. |

## The replaced drill `shipped-clients`

**It is stricter than on 72e50e95, and still looser than on 82e19f7.**

- The change of workload is right. The file store and PostgreSQL's both keep a checkpoint, so the load had played a store that nobody ships.
- Reads and posts may be 2.6, where they could be 2.9 or more. They can no longer hide among the questions about signers, which have their own limit.
- With those questions, a new wallet with two gateways may still make 4.6 requests, against the first 2.9. That is the price of D91.
- The checkpoint took away 0.4 to 0.6 requests a wallet, by the fixer's counts, and the limit fell by 0.3. So there is a little more room than just before the change, and nothing now bounds a store with no checkpoint.

## Restored later

A third model, which also wrote neither version, restored these. Each new test in simulated time passed 20 runs of 20 on busy cores.

| Test | Verdict |
|---|---|
| `lieAhead` | **Restored** to five tries. The pause that excused more has left the product. None of 100 lies needed over two. |
| Drill `pace-change` across regions | **Restored.** It starts from 250 ms again, and demands a gap under the 300 ms that votes take. It passed its one run on real processes. That shows no quickening: blocks that were due every 100 ms came every 400 ms on average, on two busy cores. |
| A winner leads soon | **Restored in simulated time,** by `TestEveryHonestWinnerLeadsSoonThoughAHandOffCameBefore`. The slowest took 4.04 s, against 8 s. On real processes a busy machine would fail any such bound. |
| A reorg amid hand-offs | **Restored in simulated time,** by `TestNothingConfirmedIsLostInReorgsAmidHandOffs`. Its script also passed one run on real processes. |
| No alarm at the audit, across regions | **Restored in simulated time,** by `TestAFarGatewayThatWasWipedHasItsHistoryByTheAudit`, though with no change of signers. The two drills still wait: 0.4 s, in that run of `pace-change`. |
| The planted bug of a convicted producer | **Restored.** After a failed lap every producer gets a heartbeat's time, and on near links that was enough for a block. `TestAConvictedProducerCarriesOnThoughItIsFarAway` caught the bug in 20 runs of 20. |
| The load in overload | **Restored.** A load that waits for room reports `held_up`, and `bench/target` then fails in place of giving a wait. `TestALoadThatWaitsForRoomSaysSo` checks the report. |
| `bench/outage`, and the load's Go wallets | **Restored, and not run,** since it needs 32 cores. It makes four reads a payment, and its wallets check their stores. The published waits are from before. Those reads were also tried in simulated time, and given up at 4 GB, before the outage had ended. |
| The load's reads | **Restored, and not run** at its size, as `bench/target gateway-first-reads`. |

## Still looser

| Test | What it no longer demands | Why it stays |
|---|---|---|
| `TestAProducersJunkDoesNotOutlastItsTurn` | That junk is harmless in sockets that hold megabytes. | That is [an open bug](bugs/bug-72e50e95-chunks.md), which shows in one run of 60, so CI can neither demand it nor expect it. `TestJunkInLargeSocketsDoesNotOutlastItsTurn` is the old test, unchanged, and runs on request. |
| The timeouts of the load's bare requests | One deadline for a request. | Both waits are in the load's own queues, which a wallet with its own connection lacks. With one deadline, [the load measured itself](bugs/bug-gateway-reads-starve-payments.md#a-later-look). Its Go wallets do keep their one deadline. |
| The planted bug of a moved deadline | That the fuzzer catches it. | The fuzzer reaches it again, but only by chance: its best seed did in 13 runs of 20. The direct test always does. |
| The planted bug of the framer | That weighing the heap catches it. | The direct test demands that no body enters the framer, which is the cause of that weight. |
| `make test` | The heavy packages' short tests. | It must end in ten minutes on two cores. CI runs them, and so does `make test-short`. |

## Tests of 72e50e95 that are gone

A model that wrote neither version read each of these beside its successor. None was run for this. A second such model read the first nine again, and agrees. It added the last five.

| Gone | Its successor | Verdict |
|---|---|---|
| `TestAProducerDistrustsItsClockForOneTurnAtATime` | `TestAProducerThatWasOnceMisdatedMakesUpForALaterOutage` | The mechanism is gone. The successor demands its purpose: one bad turn does not spoil later dates. |
| `TestAProducerThatDistrustsItsClockDoesNotMakeUpForOldDates` | `TestAProducerWhoseClockIsAheadDoesNotMakeUpForOldDates` | The same demands. The producer now learns of its clock from signers. |
| `TestASealThatIsPutOffMovesItsDateUnlessTheClockIsInDoubt` | `TestASealThatIsPutOffMovesItsDateByTheSignersClocks` | Stricter: it demands the exact date. |
| `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsAQuorumOfOthers` | `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsOtherWitnesses` | Stricter about forks, and looser about stops: the signer now waits for a liar. The known issues have that price. |
| `TestAStoreCutShortByACrashKeepsItsWholeLines` | `TestAStoreCutShortByACrashKeepsItsWholeSaves` | Five cuts, where there was one. A torn save now goes whole. |
| `TestAnOpeningBalanceThatCannotBeProvenIsNotFound` | `TestAnOpeningBalanceIsNotFoundOnlyIfTheGenesisLacksTheAccount` | The old one demanded a wrong `not_found`. Its other cases stay. |
| `TestOnlyAGatewayMakesAKeyThatIsMissing` | `TestNoRoleMakesAKeyThatIsMissing` | The old one demanded the bug. |
| `TestOnlyAServersOwnFailureMakesAnObjectUnreadable` | `TestOnlyAServersOwnFailureOrRefusalMakesAnObjectUnreadable` | The old one demanded that a 403 be overlooked. Its other cases stay. |
| `TestOnlyNewKeepersAreRefusedForTheirBuckets` | `TestEveryChangeOfKeepersIsJudgedByTheirBuckets` | Two cases that were let through are now refused. |
| `TestFloodsLeaveAProducerOwingAllThatItDid` | The drill `overload` | The drill now plays the same three parts, in the same order. |
| `TestAGatewayIsHeededAgainAfterAMinutesSilenceOrTenOfComplaints` | `TestAGatewayIsHeededAgainAfterAMinuteOfSilenceOrOfComplaints` | Stricter: one minute, where it was ten. |
| `TestTheWorstAttackOfOneHostileStandingProducerStaysUnderTenSeconds` | The saved attacks | Stricter: 9 s, as above. |
| `TestTheManualStaysShort` | None | It had pushed true limits out of the known issues. |
| "liars hide no account that a busy honest gateway has" | The same, with several timings | [Restored apart](bugs/bug-72e50e95-softened-clients.md). |
| "a proof that is over half a minute old … still lets a wallet pay" | "… lets a wallet pay only an agreed fee" | The old one demanded [a bug](bugs/bug-72e50e95-proofs-4.md). It still pays, with a limit on fees. |

## Tests of 523b46c4 that changed

A model that wrote neither version read every line that left a test between 523b46c4 and 32118119. No demand was lost without need.

| Test | Verdict |
|---|---|
| `TestTheClockIsWrongOnlyIfNoGatewayAgreesWithIt`, `TestNoChangeIsTakenWhileTheClockDisagreesWithTheChain` and `TestAClockThatGoesWrongWhileTheNotifierIsStopped…` | Stricter. `TestAnAddressChangesHandsOnlyIf…` has their cases with proven blocks, and refuses where the old one believed silence. `TestOnlyAChangeThatNeedsADate…` checks the refs that deposits then get. |
| `TestAChainThatStandsStillClosesNoInbox` and `TestANewAccountIsTakenWhileBlocksHaveWrongDates` | Kept. A new account must be taken in all 18 cases. |
| `TestOnlyABlockThatWasSeenToComeTellsTheTime` | Its mechanism is gone. |
| `TestAClockThatGoesWrongInAnOutage…` | Renamed. It had always played a folder before its first run. |
| `TestOrdersAreCarriedOverFromOneNetworkAlone` and `TestNoStatementOfARunningReplicaBeginsAfresh…` | Stricter. They first demand a new refusal, and then all that they did. |
| `TestAnOrderWithInvalidTerms…` and `TestRefsThatWerePaidOnAnEarlierNetwork…` | As strict. Rows that they write by hand get a replica's stamp, or they would pass for restored ones. |
| `TestTheTablesOfVersion1AreUpgradedWhole` | **Looser, of need.** An unsigned order is now paid only once it is sent again, since old tables may be a dump that has lost its rejection. It must still be paid once. The changelog has the step. |
| `TestATypeScriptClientThatSpellsOutItsDefaultsGetsItsHistory` | **Gone, of need.** It demanded that an empty memo match every transfer. The changelog has the step. |
| `TestAStaleAnswersMarkIsNotOlderThanTheAnswer`, the attacks of outsiders, and the salvage of copied votes | Stricter. |
| The gateway's rig | It now works out blindness itself, so its tests cover less. That rule's tests and planted bugs are in `internal/standing`. |

It then read those that changed up to 81484b7a.

| Test | Verdict |
|---|---|
| `TestTheSoundPartOfAnObjectThatCountsAsLostIsStillRead` | As strict. It lets a read return, and makes the same three demands. |
| `TestTransfersInABlankDoNotLeaveTheDisk` | Its successor, `…LeaveTheDiskOnlyOnceTheBucketHasThem`, makes the same demands under three faults, and then compares the bucket's bytes. |
| Those of carrying over and of lost skips in PostgreSQL, and of the founding guide | Stricter. Each first demands a new refusal. |
| `TestAGatewayThatIsCutOffGivesANewClientNoTokenThatBuysAnOldStatus` | Changed. It was expected to fail, and demanded a refusal even of a right status. It now demands one once an anchor has landed, on five routes. |
| `TestAWrongClockBeforeTheFirstRun…` | It was expected to fail, and now demands the refusal. |

## Limits that had left the known issues

We compared each version of that page from 82e19f7 to 72e50e95 with today's. Most rows that went have a fix in this journal, or a test that now passes. These had no fix, or only part of one, and are back:
a `send` that outlasts its timeout, the thinnest links, crawling disks at every signer, and hostile producers under rule version 1. Only the last was played again.
