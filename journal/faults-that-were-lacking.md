# The faults that the tests lacked

The project's tests passed with over a hundred bugs in it, mostly because they never played the faults behind those bugs. Each fix brought a scene of its own.
This page says where each kind of fault is now also drawn from a seed, so that it meets the others.

| Fault | As a single scene | In the simulator of the rules | On whole nodes |
|---|---|---|---|
| A pause across a switch | `TestRetiredKeysCanNeitherForkNorHaltANodeThatWasPausedOrCutOff` | The sleeper of a mishap seed; `long pause` | `mishaps`; by hand, below |
| Old disks on many signers | `TestOldDisksWaitForThoseWhoRememberAndThenForOperators` and its kin | `TestOldDisksNeverReplaceABlockThatAListedGatewayHad` | `mishaps`, on half of the weight |
| New disks in turn | `TestDisksThatAreLostTenBlocksApartNeedNoOperator` | `new disks in turn` | `mishaps`, with a fault on each while it fills; by hand |
| A disk that hangs | `TestAGatewayWhoseDiskHangsDoesNotBlameTheProducer` | `hung disks` | `hung_disk` in `mishaps`, on real processes only |
| A forgotten connection | `TestALinkIsMadeAgainWhenTheNetworkForgetsOneOfItsConnections` | `filter` and `one-way cut` lose traffic unnoticed | `forget` in `mishaps` |
| Reads with no token | `TestAGatewayIsCurrentInAStallOnlyWhileOverThirtyPercentVouchForIt` | It has no reads | Five a second at each gateway, throughout `mishaps` |
| A network founded by hand | `TestTheDoctorNamesEachCauseAndTheGuideMendsIt` | | The two tests `TestANetworkFoundedByHand...`. `mishaps` keeps buckets inside `data` on real processes, and on half of its simulated seeds. |
| A failed sync | `TestAVoteThatCannotBeSavedIsNeverSentAndStopsTheNode` | `failed sync` | `failed_sync` in `mishaps` |
| Wrong clocks | `bench/clock-jump` | `clocks far off`: up to an hour, on many nodes, with a restart | `bench/wrong-clocks`: jumps in running nodes, beside any drill. Not in CI. |
| Many signers | | Seeds with 20 to 47 | `any-size`, which CI plays with 4 |

No older seed plays anything else than it did. The simulator's new faults are in seeds from 1,000,000,000,000, and its large sets in those from twice that.

    quillway simulate --from 1000000000000 --seeds 10000
    QUILLWAY_SEEDS=1-50 go test ./internal/lab/drill -timeout 2h -run 'InSimulatedTime/^mishaps$'
    QUILLWAY_SIGNERS=200 go test ./internal/lab/drill -timeout 2h -v -run 'InSimulatedTime/^any-size$'

## What they found

These runs were on several commits of one day, on busy cores.

| Runs | Result |
|---|---|
| 18,100 mishap seeds and 300 seeds with large sets, in the simulator | No violation. |
| `mishaps` in simulated time, 20 seeds | One [stopped the clock](bugs/bug-tests-custody-stops-the-clock.md). The others were clean. |
| `mishaps` on real processes, 20 seeds | Clean. |
| `mishaps` with wrong clocks, 31 seeds | Every check of the audit held, and every wait ended. Four ended with `future_tip` raised, as it should be. Four missed a target of the first scene, during which clocks are wrong. With right clocks those four seeds met every target, on 94edca8. |
| `any-size` with 200 signers in five regions, at 30 transfers a second | Blocks went on after the silent producer, the two versions across a partition, the reorg, and a cold start without 58 signers. **No audit ran:** in the last cold start, one simulated second of handshakes took over two real minutes, which ends the test. |
| The same again, on 94edca8, to its end | **Every check of the audit held, and every target was met.** All 2,761 transfers were confirmed. It took 15 minutes, run directly with `QUILLWAY_SIMULATING=1`, four cores, `GOMEMLIMIT=30GiB` and an hour's patience with the clock. The test otherwise gives itself one core and a limit of 1 GiB. |
| An earlier run with 200, of the cold starts alone | A gateway was active 1.1 s after the power came back, and 6.1 s if 66 signers stayed away. It was cut short too, with no audit. |

## The operator's procedures

| Procedure | Played on real processes, with the shipped commands, by |
|---|---|
| Founding | `TestOperatorsWhoFollowTheGuideFoundANetworkThatConfirms` |
| A lost quorum: lost votes, and no witness | `TestTheDoctorNamesEachCauseAndTheGuideMendsIt` |
| A lost quorum: giving up a lock, and writing out the last balances | `TestANetworkFoundedByHandChangesItsMembersWhileOthersArePausedOrDead` |
| Replacing a signer, and the standing producers; unlisting a dead gateway | The same |
| A lost disk, on every node in turn | `TestANetworkFoundedByHandLosesNothingWhenEveryDiskIsReplacedAsTheGuideSays` |
| A disk that fills | By hand, on disks of 48 MB, since mounting them takes root. Unlisting worked, but [full signers were called ready](bugs/bug-operators-full-signer-called-ready.md). |

The fixes of operators-2, -12 and -15 were attacked by running them. A founder could still [replace both keys](bugs/bug-operators-2.md) unseen, and a full signer was called ready, as above.
A wiped signer or gateway became ready only once it had its history. No password showed in a log, an error, the doctor or an admin page.

Three suspicions about operators were settled earlier: [a signer's journal after a rival](bugs/bug-guide-after-a-rival.md), [the roll call's height](bugs/bug-switches-6.md), and [`votes` on a disk that is not mounted](bugs/bug-switches-5.md).

## What these tests cannot see

- After a failed sync, Linux may go on showing the lost writes to a process that restarts with no reboot. The lab's disk drops them at once, so [that bug](bugs/bug-storage-unsaved-but-readable.md) has tests of its own.
- The far end of a forgotten connection closes it in the end, and the lab lets that news through.
- `test/outside/promises SEED mishaps` plays the first six faults of the table, and failed syncs, with buckets inside `data`. Its network is not founded by hand. `make check-promises` runs it, and CI does not.
