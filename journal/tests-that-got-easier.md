# Tests that got easier

A model that read the history from 82e19f7 to 72e50e95 listed 21 tests that had got easier. Another, which wrote neither version of any, judged those below. Only the first table rests on runs; the rest is from reading.
The drill `overload`, a gateway's word, the slow link, the carrier and [three tests of clients](bug-72e50e95-softened-clients.md) were dealt with apart.

## Restored

| Test | Verdict |
|---|---|
| The attack `worst-of-one`, which had been given 10 s | **Restored.** It is among the others again, with their 9 s, and takes 8.5 s. That is one replay: no new search was run, so the known issues keep 9.3 s. |
| Five saved attacks that were written over | **Restored,** as `*-earlier.json`. All are within their limits. |
| The saved attacks under rule version 1 | **Restored, and it had hidden a regression.** 37 of 39 are within their old limits. `outsiders-3` and `outsiders-4` take 7.8 s, against 7 s. That is [now fixed](bug-72e50e95-held-election.md). Three hostile standing producers reach 25.6 s, within the old 29 s, which the known issues had stopped saying. |
| `TestCrawlingDisksAtEverySignerCostOnlyTheirOwnDelay` | **Restored, outside CI,** since its p99 once ranged from 32 to 152 s. `QUILLWAY_SHOW_KNOWN_BUGS=1` runs it. It passed three runs of three, at 23.8 s, which is too few to trust. |

## The replaced drill `shipped-clients`

**It is stricter than on 72e50e95, and still looser than on 82e19f7.**

- The change of workload is right. The file store and PostgreSQL's both keep a checkpoint, so the load had played a store that nobody ships.
- Reads and posts may be 2.6, where they could be 2.9 or more. They can no longer hide among the questions about signers, which have their own limit.
- With those questions, a new wallet with two gateways may still make 4.6 requests, against the first 2.9. That is the price of D91.
- The checkpoint took away 0.4 to 0.6 requests a wallet, by the fixer's counts, and the limit fell by 0.3. So there is a little more room than just before the change, and nothing now bounds a store with no checkpoint.

## Still looser

None of these was restored, for lack of time.

| Test | What it no longer demands |
|---|---|
| `bench/outage` | Four reads a payment. It makes 0.1, unless `READS` is set. |
| The load's timeouts | One deadline for a request. It begins again after each of two waits, so the load retries less than wallets would. |
| `Steady`, drills `bad-block` and `money`, and two tests with a reorg | That a winner leads soon on real processes, and a reorg amid hand-offs there. |
| Drills `signer-change` and `pace-change` across regions | No alarm at the audit. `history_gap` is waited out, and `histories_whole` has no target. |
| The load's Go wallets | The default check of their stores, unless a run asks for their own keys. |
| The load's reads | First reads only. No target is judged with `--repeat-reads 0`. |
| The load in overload | That the offered rate holds. A run that had to wait for room does not fail for that. |
| Drill `pace-change` across regions | A start from 250 ms. The old limit was wrong, but nothing replaced the case. |
| `lieAhead` | A lie within five tries. It does not assert that a producer's pause lasts one turn. |
| Three planted bugs | That the simulator and the pockets' fuzzer catch them. Direct tests do. |
| `make test` | The heavy packages' short tests. CI runs them, and so does `make test-short`. |

## Tests of 72e50e95 that are gone

A model that wrote neither version read each of these beside its successor. None was run for this.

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

## Limits that had left the known issues

We compared each version of that page from 82e19f7 to 72e50e95 with today's. Most rows that went have a fix in this journal, or a test that now passes. These had no fix, or only part of one, and are back:
a `send` that outlasts its timeout, the thinnest links, crawling disks at every signer, and hostile producers under rule version 1. Only the last was played again.
