# Checking the promises after the redesigns

Since 82e19f7, the rule for reads, the cold start, the keepers, the spreading of blocks and the snapshots have all been built anew. A model that wrote none of that code added their promises
to [the list](../test/promises.md), as D80 to D96, and ran [the outside check](checking-the-promises.md#the-outside-check). This page has every run.

**No run lost a confirmation or gave a wrong answer.** Some missed a limit on time. [The newest runs](#runs-on-the-final-code) are below.

## The method

Six seeds were drawn at random before any run: 82067, 93186, 18139, 50132, 48244 and 91517. Six more were drawn later, one of them among the seeds that use the project's own base role.
The check's two wallets share a key, so `QUILLWAY_SHARED_KEY=1` was set. The lettered runs play named episodes:

| | Arguments |
|---|---|
| A | `1 --for 0 --episodes old_disks --only one_chain,saved,replay,alive,caught_up` |
| B | `12 --for 0 --weights 29,29,21,21 --episodes new_disks --only rejoin,kept` |
| C | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways --only rejoin,kept` |
| D | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` |
| E | `91517 --for 0 --episodes twins,flood,calm,forgetful,all_signers,calm,all_signers` |

The check's `stale` allows 5 s, which is too loose for D80. So each record was judged again with two new checks. `present` demands that a balance, status or look-up with no token lack no block that anyone had been shown before
the request began. `recent` allows a read with a token 2.5 s. Both held in every record. As a control, 82e19f7 played `2 --for 0 --episodes half_cut,lonely_gateway,partition`: it passed all the old checks, and broke `present` in 187 of 2,423 answers.
`recent` has not been seen to fail.

## Runs on the last code before the ring

Each was played once, ten at a time on 16 cores. The load is the 32-core machine's load average at the run's start or end, whichever was higher.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| a1461719 | 18139 | 119 | 63 | 76,881 | 58,930 | none |
| a1461719 | 48244 | 128 | 102 | 68,358 | 51,424 | none |
| a1461719 | 50132 | 185 | 103 | 61,086 | 73,691 | none |
| a1461719 | 82067 | 171 | 53 | 81,589 | 68,520 | none |
| a1461719 | 91517 | 192 | 88 | 79,798 | 58,757 | none |
| a1461719 | 93186 | 171 | 139 | 72,719 | 61,552 | none |
| a1461719 | A | 340 | 11 | 2,705 | 23,133 | `resume`, `rejoin` |
| a1461719 | B | 340 | 10 | 28,487 | 29,388 | none |
| a1461719 | C | 300 | 3 | 40,101 | 37,680 | none |
| a1461719 | D | 332 |  |  |  | no verdict |
| a1461719 | D, with the check mended | 314 | 10 | 29,365 | 31,100 | none |

A and the unmended D failed [as they had before](#why-those-failed). 91517 passed with no fix aimed at its earlier miss. 27143 and 52043 were not played again.

## Runs on a busy machine

Two to four networks shared four cores, beside other tests.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| 5d3563d1 | 82067 | 196 | 54 | 75,764 | 70,586 | none |
| 5d3563d1 | D | 196 |  |  |  | no verdict |
| 5d3563d1 | D, listing the connections | 145 | 10 | 34,121 | 85,656 | none |
| 875c109f | A | 201 | 11 | 3,930 | 27,848 | `resume`, `rejoin` |
| 875c109f | B | 201 | 10 | 29,184 | 32,453 | none |
| 875c109f | C | 181 | 3 | 44,501 | 44,345 | none |
| 875c109f | 93186 | 181 | 139 | 87,119 | 64,036 | none |
| 875c109f | 50132 | 109 | 103 | 56,850 | 76,217 | none |
| c1aaefb0 | D, with the check mended | 105 | 10 | 27,140 | 30,099 | none |
| 875c109f | 18139 | 85 | 53 | 71,360 | 57,693 | none |
| 875c109f | 48244 | 109 | 102 | 70,881 | 55,415 | none |
| 1d356fe1 | 32711 | 249 | 90 | 75,408 | 60,220 | none |
| 875c109f | 91517 | 259 | 88 | 64,774 | 62,921 | `resume` |
| 1d356fe1 | 27143 | 414 | 102 | 52,484 | 56,025 | `resume`, `paid_once` |
| 1d356fe1 | 52043 | 351 | 99 | 73,533 | 61,627 | `paid_once` |
| 1d356fe1 | 24659 | 351 | 93 | 82,810 | 60,637 | none |
| 875c109f | E | 351 | 36 | 68,188 | 47,936 | none |
| 229ee79e | 36142 | 287 | 79 | 82,056 | 77,606 | none |
| 229ee79e | 80113 | 191 | 94 | 90,524 | 76,636 | none |

The 33 tests that D80 to D96 name passed on c1aaefb0, once each.
On f547fbe4, `test/outside/promises` passed with `82067` and with `93186 wallets`: 81 faults, and all 330,000 transfers confirmed. The slowest recovery took 14.5 s.

### Why those failed

- **A, `resume` and `rejoin`.** 58% of the weight was found to be on old disks, so the chain waited for `accept-lost-votes`, and the episode plays no operator. No block was replaced. That is P5's known cost, and the run's `--only` leaves those two checks out.
- **D, no verdict.** The check crashed in `dead_lanes`, where it found no connection between a gateway and a producer. The producer had dialled, and `ss` prints the peer of an accepted connection as `::ffff:10.9.0.10`, which the check did not match.
  The run that listed the connections skipped seven of the nine pairs, and so says little. The mended check strips that prefix, and cuts all nine.
- **91517, `resume`: 15.5 s, against 10.2.** Six of seven signers had lost nearly all their blocks, and took 11 s to replay up to 238 of them. Blocks came within a second of the quorum.
  Another run and the upgrade test then shared the four cores. E played that episode twice beside one other network, and took 5.1 and 3.5 s. That points to starved cores, and does not prove it.
- **27143, `resume`: 10.5 s, against 10.3.** Five of seven signers restarted while a listed gateway was wiped, which made a cold start. The gateway took 5.5 s to start. Its reply came from an empty disk,
  and after such a reply nodes wait 5 s more, though every member has replied. So this miss is partly by design, and is a cost of D82 to D2.
- **27143 and 52043, `paid_once`.** Seven runs of `send --timeout 4s` took 16 to 22 s. No order was paid twice or reported falsely. They ended in two groups, each within 0.3 s, across two networks that shared only the machine.
  A file store syncs every folder above it, past its own mount and up to `/`, and the machine's root disk was overloaded. That is the likely cause, but no trace of the calls was taken. Nodes and folder buckets sync their parents in the same way.
  Both clients' stores now stop at their own disk's top folder. The delay was not reproduced, so the cause is still inferred. A sync of the store's own disk can outlast any timeout, since no process can leave one.

## Runs under rule version 2

Currencies, the ring and the pace as a setting came later. A model that wrote none of them added D103 to D106, and ran the check again on networks founded under version 2.
**No run lost a confirmation, or gave a wrong balance or status.** One gateway exited, which is fixed, and one miss of `sent_on` is open.

The check was changed in three ways, and nothing was loosened. It strips `::ffff:` from peers, hashes the genesis's `more`, and has `present` and `recent` again. The ring's mandates needed no change.
The seeds were drawn at random beforehand. The ten runs on 59b03b7c were played at once, and niced. So were ten more on 36023a28, which added the kind `admit` and is the last product code.
Its six seeds are new, so their passing says nothing of 11675. The load is the higher of the load averages at a run's start and end, on 32 cores.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| dbd0e498 | 70854 | 300 | 105 | 138,885 | 69,771 | none |
| dbd0e498 | 72918 | 306 | 147 | 103,488 | 73,543 | `alive` |
| 2597fe07 | 72918, after the fix | 137 | 147 | 101,854 | 73,213 | none |
| 59b03b7c | 11675 | 192 | 112 | 104,552 | 75,323 | `sent_on` |
| 59b03b7c | 34970 | 192 | 116 | 66,665 | 79,163 | none |
| 59b03b7c | 49143 | 192 | 142 | 106,208 | 67,819 | none |
| 59b03b7c | 52304 | 172 | 82 | 82,333 | 63,885 | none |
| 59b03b7c | 57595 | 187 | 75 | 66,678 | 82,148 | none |
| 59b03b7c | 96787 | 192 | 105 | 98,068 | 69,369 | none |
| 59b03b7c | A | 242 | 11 | 4,102 | 26,843 | `resume`, `rejoin`, [as before](#why-those-failed) |
| 59b03b7c | B | 275 | 10 | 28,090 | 33,439 | none |
| 59b03b7c | C | 215 | 3 | 44,473 | 46,165 | none |
| 59b03b7c | D | 215 | 10 | 33,576 | 39,919 | none |
| 36023a28 | 17144 | 40 | 121 | 90,636 | 69,760 | none |
| 36023a28 | 39388 | 40 | 100 | 76,726 | 78,629 | none |
| 36023a28 | 45136 | 46 | 110 | 84,938 | 75,186 | none |
| 36023a28 | 57884 | 45 | 56 | 130,562 | 66,461 | none |
| 36023a28 | 62836 | 46 | 82 | 59,590 | 63,423 | none |
| 36023a28 | 76093 | 36 | 87 | 116,948 | 77,390 | none |
| 36023a28 | A | 35 | 11 | 3,760 | 29,168 | `resume`, `rejoin` |
| 36023a28 | B | 41 | 10 | 27,111 | 30,288 | none |
| 36023a28 | C | 35 | 3 | 44,776 | 49,709 | none |
| 36023a28 | D | 35 | 10 | 33,218 | 41,484 | none |

- **72918, `alive`.** A gateway that had once skipped old heads got an old copy of its data over the new. It exited a second after its start, with "head 29: this node no longer keeps the block's transfers", and its next start worked.
  Catching up took that error for a failed disk. 2b1440c3 mends it, with a unit test that gives the same message. A seed does not replay exactly, so the later pass proves little.
- **11675, `sent_on`: 10.8 s, against 10.** Two gateways could reach only each other and a third, which reached the signers but no producer. The third said `cut_off`. The two said so briefly, and then did not until the links were mended, so the wait may have no bound.
  No gateway could pay meanwhile, but D72 promises `cut_off`. It is neither load nor new: `11675 --for 35s` took 10.9 s on 59b03b7c and 11.3 s on 82e19f7, at a load of 119.
  The third passed each block on, and a block gave the two 500 ms for their links to come back. Blocks came every 200 ms, so that time never ran out. Now it is not given while their transfers are overdue: `TestAGatewayThatOnlyGetsBlocksThroughACutOffGatewayIsCutOffToo`. With that, the same arguments took 1.6 s, against 11.4 s just before.

### The new kinds of transfer

That check sends only plain payments. So `test/outside` now lists an open and a closed currency by a switch, issues both, pays from shared keys, and freezes and seizes from a thief who races it.
`books.js` replays the whole state from the formats page. It compares the state root and each supply after every block that has a policy's transfer or a switch. `devnet --money` was not used, since that page does not give its opening accounts.

| Where | Acceptance's prices and currencies | `promises SEED money` | All of acceptance |
|---|---|---|---|
| Niced, on a disk that stalled, at loads up to 880 | 9 of 14 passed | 10 of 16, seeds 1 to 16 | failed |
| On a memory disk, at loads from 170 to 660 | 20 of 20 | 20 of 20, seeds 21 to 40, with 815 seizures | passed |

In the first row, nine devnets did not start within a minute, and two runs of `money` and one of `1 wallets` ended with transfers still open after recoveries of 49 to 87 s. No audit or replay found a violation.
Acceptance failed three checks after a signer took 45 s to start, at the same moment. That points to the disk, and does not prove it. Before those, one run of each failed because the script's own seizure left too little reserve.
On 2597fe07, `41 wallets`, `42` and the drill `pace-change` passed.

Acceptance also failed once on a right answer. It waits for a reorg to orphan a tenure, but only hand-offs had led during those three base blocks, and the ring's are never orphaned. It now waits for a winner to lead first.

## Runs with quick blocks and dropped heads

Next came [proposing ahead](quick-blocks.md), [dropping old heads](old-heads.md), pockets and short proofs. A model that wrote none of them added D111 to D115, and checked 325e565f.
**No run of that code lost a confirmation or gave a wrong answer.** Three runs missed a limit on time, and six drills failed.

The first three seeds were drawn at random. Seeds 701 to 720 play chosen episodes. The first runs were niced, and began together with ten drills beside other tests.
That was a mistake: the load passed 1,000, so their times say little. The two drawn seeds that failed were each played once more, to see whether the load was the cause.

| Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|
| 25447 | 1,047 | 75 | 33,687 | 56,494 | none |
| 58306 | 954 | 103 | 53,299 | 55,468 | `rejoin` |
| 58306, not niced | 904 | 134 | 79,705 | 69,291 | none |
| 92923 | 924 | 65 | 69,049 | 67,116 | `resume` |
| 92923, not niced | 284 | 80 | 128,405 | 83,743 | none |
| 701 | 972 | 52 | 37,882 | 45,770 | none |
| 702 | 854 | 67 | 89,762 | 102,657 | `resume` |
| 708, not niced | 361 | 99 | 240,416 | 337,123 | none |
| 720, not niced | 284 | 61 | 214,797 | 356,639 | `present`, before the upgrade |

- **58306, `rejoin`.** Four nodes with empty or old disks replayed about a block a second, and were still behind after 60 s. The second run's slowest took 10.5 s.
- **92923 and 702, `resume`: 13.7 and 13.4 s, against about 10.** Starved cores are the likely cause of all three misses. No trace proves it.
- **701** begins at 100 ms. A new episode changes the interval while the producer and others fail. Twins, a replaced signer and partitions come between. Producers proposed ahead 388 times, as a build that logs each one showed.
- **702 and 708** have 50 ms blocks and `trace_blocks = 20`, so nodes keep 1,024 old heads. 702 made too few blocks to drop any. In 708 nodes dropped the first 4,095, and then lost power and disks.
- **720** is like 708, but 82e19f7 makes the first three minutes of blocks. Every node then loses power, and comes back as the new program, which drops heads that the old one wrote.
  The 24 answers that broke `present` were all 82e19f7's, as in [the control](#the-method). At the end of both runs, every gateway passed `kept`.

`TestAnOldNetworkOpensWholeAndSwitches` and the tests of the new rows passed, once each.

### Drills across regions

The outside check has no distance between its nodes. So drills were played with `--regions --base-interval 4s --rate 400 --reads 200`, where the votes outlast a short interval.
**Every check of the audit passed in every one.** The failures are of the drills' own demands.

| Drill | Interval | Proposed ahead | At a load near 1,000 | Again, near 300 |
|---|---|---|---|---|
| `equivocation` | 100 ms | 98 | passed | |
| `lying-signers` | 250 ms | 24 | passed | |
| `meddlers` | 250 ms | 195 | passed | |
| `power-loss` | 100 ms | 224 | passed | |
| `mishaps` | 100 ms | 1,391 | passed | |
| `money --shipped-clients`, whose wallets ask for short proofs | 200 ms | 784 | passed | |
| `bad-block` | 100 ms | 88, 374 | A reorg's winner was to lie, and had a valid block signed. The cause was not found. | passed |
| `signer-change` | 100 ms | 385, 299 | Two new signers had not caught up, so `submit` refused. A gateway was still filling its gap at the audit. | passed |
| `pace-change` | 250 ms | 384, 392 | It demands a block every 100 ms, which votes across regions cannot give. A wiped gateway filled its gap just after the audit began. | failed on the 100 ms |
| `pockets` | 200 ms | 579, 672 | No take won its race. Its holds last six blocks, which is probably too few here. | failed likewise |

The drills' liar forges a block only once its parent is signed, so it never lies ahead. A throwaway build did. For one proposal ahead in five, every producer sent half or more of its peers another head.
It played `calm` at 100 ms, and `mixed` and `signer-change` at 200 ms, and all three passed.

| The other head | Sent | Signed |
|---|---|---|
| A false state root | 10 | 0 |
| The grandparent as its parent | 11 | 0 |
| A valid twin, dated a millisecond later | 46 | 35, each as the only block at its height |

No signer was in league with those lies. Heads were never dropped at the default of a million, and no lying gateway sent a false short proof to a real process.

### After the last fixes

Six more seeds, drawn beforehand, and the four lettered runs were played on 2d8323eb, once each and all at once. **None lost a confirmation or gave a wrong answer.**

| Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|
| 17948 | 61 | 137 | 110,476 | 76,105 | none |
| 36016 | 61 | 90 | 78,818 | 67,952 | none |
| 48690 | 61 | 132 | 66,818 | 87,770 | none |
| 71588 | 61 | 117 | 110,501 | 72,760 | none |
| 76076 | 61 | 141 | 105,886 | 72,197 | none |
| 79101 | 61 | 117 | 101,476 | 74,838 | none |
| A | 74 | 11 | 4,100 | 28,562 | `resume`, `rejoin`, [as before](#why-those-failed) |
| B | 87 | 10 | 28,482 | 32,085 | none |
| C | 113 | 3 | 44,707 | 49,860 | none |
| D | 111 | 10 | 33,401 | 41,420 | none |

## Runs on the final code

Last came carried streams, the bound on a head start, short receipts and the pacing of a full link. A model that wrote none of them added D116 to D121, whose tests passed once each. D116 and D118 are marked broken, since known issues already describe their limits.
**No run lost a confirmation, or gave a wrong balance or status.** One wait ended early, which is fixed.

The check was not changed. All 15 seeds were drawn before the first run, and each was played once, up to four at a time on four cores. The load is the whole machine's. 08c96146 is the last change to the nodes and clients.
Two more runs aim at carried streams: `801 --for 4m --bulk 2500 --episodes hand_off,twins,flood,reorgs,partition,storm` and `802 --for 4m --block-interval 100ms --episodes hand_off,twins,no_quorum,blackout,switch,reorgs`. How often a stream was carried over was not counted.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| eb114a0b | 23322 | 58 | 103 | 69,505 | 80,627 | none |
| eb114a0b | 91915 | 58 | 119 | 109,460 | 82,778 | none |
| eb114a0b | 93325 | 58 | 96 | 102,092 | 86,923 | none |
| eb114a0b | A | 105 | 11 | 4,026 | 23,705 | `resume`, `rejoin` |
| eb114a0b | B | 95 | 10 | 37,878 | 34,226 | none |
| eb114a0b | C | 87 | 3 | 42,881 | 40,918 | none |
| eb114a0b | D | 92 | 10 | 32,596 | 33,636 | none |
| eb114a0b | 801 | 31 | 90 | 581,583 | 107,977 | none |
| eb114a0b | 802 | 36 | 143 | 96,144 | 138,438 | none |
| d39f30ec | 10508 | 166 | 106 | 71,881 | 71,326 | none |
| d39f30ec | 32302 | 152 | 85 | 67,661 | 68,712 | `wait` |
| d39f30ec | 40964 | 41 | 71 | 76,617 | 62,078 | none |
| d39f30ec | 66726 | 161 | 113 | 65,877 | 65,330 | none |
| d39f30ec | 81287 | 48 | 137 | 115,709 | 86,085 | none |
| d39f30ec | 81769 | 41 | 64 | 86,060 | 63,055 | none |
| d39f30ec | A | 541 | 11 | 3,854 | 22,985 | `resume`, `rejoin` |
| d39f30ec | B | 525 | 10 | 48,684 | 42,140 | none |
| d39f30ec | C | 525 | 3 | 42,020 | 39,523 | none |
| d39f30ec | D | 534 | 10 | 32,519 | 32,304 | none |
| 08c96146 | 18568 | 155 | 105 | 70,708 | 69,106 | none |
| 08c96146 | 43366 | 197 | 90 | 66,811 | 66,403 | none |
| 08c96146 | 54878 | 178 | 156 | 58,859 | 73,723 | none |
| 08c96146 | 63724 | 197 | 76 | 109,064 | 64,676 | none |
| 08c96146 | 68979 | 190 | 77 | 75,646 | 55,590 | none |
| 08c96146 | 93387 | 190 | 134 | 72,574 | 88,477 | none |
| 08c96146 | A | 142 | 11 | 3,988 | 24,452 | `resume`, `rejoin` |
| 08c96146 | B | 129 | 10 | 39,325 | 33,974 | none |
| 08c96146 | C | 129 | 3 | 44,424 | 40,701 | none |
| 08c96146 | D | 129 | 10 | 31,601 | 32,750 | none |

- **32302, `wait`: one of 8,480 waits that ended before their timeouts.** A request with `wait=anchored&timeout=3s` got `confirmed` after 0.17 s. That status was true, but D8 promises the wait.
  The gateway had not yet read a deep reorg, so it had the block as anchored, and ended the wait. The answer then waited for the base tip in the client's token, and that fork had no such anchor. 59b8f94 has the same wait for the token.
  Now a wait for `anchored` looks again once its answer is made, and goes on if the anchor is gone. `TestAWaitGoesOnIfAReorgTakesItsAnchorBeforeTheReply` failed 20 times of 20 before, and passed 20 of 20 after.
  The model that ran the check wrote that fix. The seed was not played again: the window is a fraction of a second, so a pass would say little.
- **A, all three times.** The two signers on old disks, with 58% of the weight, said that they had lost their votes, and waited for an operator, [as before](#why-those-failed). The five checks that decide that run held.

`go test ./test/upgrade` passed on de31de29, and on 66b5ca62, which has the nodes and clients of 08c96146. Each time it opened what 59b8f94 and 82e19f7 had stored, after a clean stop and after a power cut, and switched to rule version 2.
`test/outside/promises 803 money` passed on eb114a0b, with 27 seizures.

The outside check sends no holds and does not judge D116 to D121. Only its two shipped wallets can ask for short proofs.

## What this does not show

The check has no liars but a key that runs twice, at most seven signers, and a few thousand transfers a second at most. It plays no unlisted gateway, gateway without history, restored wallet, `allow_stale`, proof as bytes, `stop-waiting` or change of rule version.
For those, the list rests on their authors' tests. The tests and drills of the older rows were not run again for this page.

## The manual, tried as a new user would

With only the README and the manual, the same model built 634331ee, founded a network of four signers, two producers and two gateways, credited payments through a shop's unlisted gateway, and replaced a signer's disk.
All of that worked, with two stumbles: the founding guide's first payment was below its own example reserve, and so was the first bill of a new shop, whose page did not mention the reserve. Both pages are mended.
