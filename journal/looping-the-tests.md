# Looping the tests to find those that fail by chance

## The problem

CI refused a6a32654 because one test in 5,300 failed by chance. A whole run takes about 26,000 s of a core, so it cannot be repeated often enough to show a failure that comes one time in a hundred.

## What was run

Each package's tests were compiled once. Each test then ran in a process of its own, with `GOMAXPROCS=4` as in CI, and with 9 to 18 such processes on six cores. A test was repeated until it had used a budget of core time, so the cheap ones ran most. The programs were rebuilt as the code changed, from 47221807 to 0b89fdc7.

| Tests | How many | Runs of each |
|---|---|---|
| New or changed from e266838b to a6a32654, but for `test/`, `sim` and `regtest` | 265 | A median of 235. 41 dear ones ran under 20 times. |
| The same, under the race detector | 265 | A median of 31 |
| New or changed since | About 100 | Up to 300, and up to 60 under the race detector. The dearest ran once or twice. |
| All others that take under 4 s of a core | 3,559 | Up to 100, or 1.6 s of a core. Then up to 400 more for those with real sockets and clocks, and again for `client`, `catchup`, `node`, `tenure` and `blocks`, whose code had changed. |
| Drills in simulated time | 84 | Once, and a few times for those with quick blocks. Each figure was compared with its target. |
| Six files of TypeScript's short tests | | 19 |

That made over 587,000 runs of Go tests. Not looped: the drills on real processes, the older tests of `test/` and `deploy`, TypeScript's tests on devnets, and the planted bugs.

## What failed

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestAnEmptyNodeCatchesUpHoweverLong…/some lie` | 5 of 700 | [The product's](bugs/probes-went-to-proven-liars.md) | None in the test |
| `TestInSimulatedTimeHalfWorkingGatewaysMakeNoPaymentLate` | 3 of 27 | [The product's](bugs/few-payments-waited-at-a-slow-gateway.md) | None in the test |
| `TestAReadInAnOutageAsksNoMoreOften…` | 2 of 28, and in a run of the checks | The product's. [A read's rest](sparing-retries.md) had grown to 4 s, and the test allows 3. | It rests for at most 3 s. |
| `TestAReplayGoesOnWithWhatIsAnnounced…` | 2 of 16 | The replay woke while the test was still announcing. | It announces no more than the replay needs to wake. |
| `TestAnEndpointThatRefusesEverythingLater…` | 5 of 600 | The stopped notifier's try of a later webhook reached the endpoint once that was mended. | Only the new notifier's requests are taken. |
| `TestAQuickBlockWakesOnly…` | 1 of 59 | The gateway's state was replaced between the test's two reads of it. | It asks again, as a waiter does. |
| `TestAGatewayFullOfWaitersStill…` | 1 of 80 | From reading: the last reply was still charged, and there is room for one. | It waits until nothing is held. |
| `TestHeadsNeedTheirCertificates…` | 1 of about 200 | From reading: the tracker had its goal, but admits nothing until its base source has answered. | It waits for a settled tracker, as do two tests like it. |
| `TestTheBookTakesAndGivesAnyNumber…`, under the race detector | Once, in a run of the checks at a load of 250. Not repeated. | From timing: one statement wrote 20,000 entries, which takes 0.5 s of its 15 s on a quiet server. That server was starved. | Both clients write 2,000 at a time. The test is unchanged, and passed 10 times. |
| The guides' examples | Once, in run 21 | They printed a status, which is `anchored` if a base block comes before the answer. | They ask whether the payment is paid. Where a command or one of three tests shows a status, any paid one will do. |

After its change each other Go test passed at least 300 times, but for the drill: 18 times with the first form of its fix, and 12 with the last.

## What it taught

- The first guess was that the newest tests are the likeliest. None of the 265 failed in 61,000 runs, though the one that CI had refused was among them, by then mended. Six of the seven other Go tests that failed were older ones.
- An old test can begin to fail when the code under it changes. So loop all of a changed package's cheap tests, and not only the new ones.
- A drill that fails one time in nine passed every recorded run of the checks. Simulated time does not make it repeat itself.
- The guides in TypeScript failed once more, with 14 loops beside them on six cores: two timed out, and the third printed something else, which was not kept. All three passed when the loops had ended, and the third six more times.

## A second time, for the tests that changed after 91aa2364

It was done in the same way, for 40 minutes on eight shared cores of a machine whose load was 200 to 1,300. That made about 11,000 runs, and fell short of the aim of 20 for each test.

| Tests | How many | Runs of each |
|---|---|---|
| New or changed, of `internal/node` | 64 | A median of 12. The dearest ran once. |
| Of `internal/lab/drill` | 10 | 40 for the censor beside a slow producer and for thin links, and 2 to 8 for the others |
| Of `test/postgres`, `test/wallets` and `internal/cli` | 56 | 20 or more for 50, and at least 8 |
| Of other packages | 142 | 20 or more for 127 |
| Of the lighter packages, under the race detector | 101 | 5 for nearly all |
| Drills in simulated time | 73 | Most ran once. |
| New or changed in TypeScript | About 10 | 5 to 20 |

The censor never held a payment for over 2.5 s, so its waits of 5.3 s are still untraced. The last three rows below failed in other runs.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestAFreezeAndASoundOrderPass…` | 2 of 5 | [The product's](bugs/bug-e266838b-clerks-5.md) | The test's proofs are slower, so that it always shows that. |
| `omissions.test.ts` | 1 of 2 | A payment of its setting up was still pending after the default time, and had no height. | It waits, and checks that each is paid. |
| "believes no false confirmation…" | 1 of 6 | From reading: a late read went to an honest gateway too, which proved the payment. | That case lists only the liar. |
| `marks.test.ts`, and the guide in `client.test.ts` | 1 of 13, and 2 of 6 | Each used up its 180 s, in runs that took five or more times as long as usual. Not traced further. | None |
| `TestAnOrderThatTheBalanceCovers…` | Once, in a run of the checks | [The product's](bugs/lost-nonce-freed-an-orders-funds.md) | None in the test. With its replica paused at random it failed 23 times of 40 before, and never after. |
| `TestCallsThatWaitedOutAnOutage…` | About 1 in 100 | [The product's](bugs/calls-signed-out-of-order-after-an-outage.md) | None in the test |
| `BenchmarkStages` | Each time, with two rounds | It drew senders from all of the state's accounts, and the outbox refused one. | It draws from those that it funded. |

A test that is merely slow on a starved machine can be the sign of a bug. Two of these three bugs showed only when a test took over 6 s, or a proof over 250 ms.
