# Checks in one runner, longest first

`.ci/run` took 25 and 32 minutes in its last two passes, in five stages that ran one after another, and it stopped at its first failure.
Two of four submissions were refused for a test that failed by chance. [The runs](runs-of-the-checks.md) and [the chance failures](drills-that-failed-by-chance.md) have pages of their own.

## Where the time goes

These are seconds of a core, on 32 cores that other work kept over half busy. A drill on real processes uses more of them the longer it takes, so a quiet machine should need fewer.

| Part | Seconds |
|---|---|
| `make test` | 1,150 |
| The other tests | 11,800, of which about 1,500 compiled releases and cross builds into an empty cache |
| The race detector | 3,900 |
| Planted bugs | 5,200 as they were, and about 4,000 now that each is tried twice |
| The checks from outside | 1,200 to 1,400 |
| Benchmarks at a tiny size | 1,500 |
| Compiling first, with an empty cache | 1,900, of which SeaweedFS is 800 |

That is about 25,000 with an empty cache, or 13 minutes of 32 cores, and about 21,000 with a full one. So 12 minutes need every core busy all the time, and no order of stages could give that.

## What was built

`internal/lab/check` makes every test, script and table of planted bugs a job, and starts the longest first.

| Change | Gain by itself |
|---|---|
| A process for each test. It costs 17 ms. | `internal/node` and `client`, whose tests run one after another, are no longer the longest jobs. No test was edited for that. |
| Each drill, and each file of TypeScript's tests, is a job | The TypeScript tests were one job of 1,110 s that took every core at once. |
| `make test` and the rest share no test. A test whose source cannot reach `testing.Short` runs once; any other runs short, and then in full. | The second `make test`, and four packages that were run again to print why they skipped |
| A `run` line for 392 planted bugs | `internal/tenure`'s took 2,206 s of trying, and now 70 s on four cores |
| One `quillway` program for all devnets | A link for each process |
| Old releases are built with `-trimpath` | About 100 s for each of four builds, once the cache has them |
| `TestABusinessGoesOn…` skips before it compiles an old release | 94 s of `make test`, and 79 of the race detector's |
| Temporary files on tmpfs, with syncs of 2 ms | No `archive_failing` alarm has been seen since. The limit of ten drills no longer applies. |

`make test` had grown to 1,190 s of a busy core, which two cores cannot do in ten minutes. So `internal/archive`, six drills and three long tests of the commands moved to the lane `slow`.
That left 792 s, and about 310 to compile. It has not been timed on two quiet cores.

## Options that were not taken

- **Lanes on separate cores.** A lane's cores would idle once it ended, and the total leaves no room for that. Instead all jobs share all cores. Those with real servers come first, by `nice`, and may need only 35% of the machine on average. With 50%, on the busy machine, six of them failed in one run.
- **Batches of quick tests in one process.** They would save about 100 s of a core, and need the output parsed to tell which test failed.
- **One thread under the race detector,** which would avoid [its crash](bugs/bug-race-detector-crash.md). Code that sizes its workers by `GOMAXPROCS` would then have one, and no race. A crash of the detector still gets one more run, now of one test and not of its package.
- **The runtime of [`replay`](replaying-a-seed.md) for every simulated drill.** It is not exact, and another order on each run finds more bugs.

Most jobs get four threads, where they used to get one for each core. The three drills that flood a gateway keep them all.

## A catch must be the bug's

A planted bug used to count as caught when its tests failed once, or hung for 90 s. Now they must fail twice with it, and pass without it, and a hang is a failure of the check.
Two bugs had been caught only by a hang. One made a loop endless, and was rewritten to break the rule that it names. The other's test now fails by itself.

Some bugs show only in some orders of goroutines. They get up to 20 runs that miss, and are printed as `unsteady`. That retries a test that passed, and never one that failed.

`mutants -apply` also finds a `run` line whose test is gone, and is now part of `make lint`.

## What this deleted

`test/race`, the Makefile's `test-go`, `test-smoke` and `test-sdk-short` and its lists of heavy tests, `bench/briefly`'s own scheduler, and `knownbug.Rare`.

## Tests that were changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestCrawlingDisksAtEverySignerCostOnlyTheirOwnDelay` | It runs in CI, unchanged. | 120 runs of 120 had a p99 of 23,807 ms. |
| `TestJunkInLargeSocketsDoesNotOutlastItsTurn` | [It plays one signer](bugs/bug-72e50e95-chunks.md#the-test-of-large-sockets), and runs in CI as an open bug's. | It shows the bug in every run. The old one did in 2 of 40. |
| Every drill on real processes that forbids alarms | Before its audit, it waits for any `history_gap` to end. | The alarm must still end, and no other is waited for. How soon it ends is a matter of speed, which drills judge only in simulated time, and there nothing changed. |
| The scouts of `abuse`, `overload` and `owed` | They ask again when a gateway says `behind`. | They only prepare an attack, or count blocks after it. |
| The drills' forger | Its anchors burn 1, and not 0. | It is a stronger attacker. |
| Two slow tests of switches that no notice names, and `bench/ageing` | They are pinned to rule versions that allow their scenes. | They played version 1 until tests took the newest rules, and then could not run. |
| The tests of `internal/node` that lose a signer's chain | They delete `votes/recent` too. | That new copy had made them easier: three planted bugs survived. |
