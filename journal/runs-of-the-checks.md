# Every whole run of the checks

Each is a run of `.ci/run` in a fresh clone, on 32 cores. Add a row for every run, finished or not. [Chance failures](drills-that-failed-by-chance.md) have their causes on another page.

Runs 0 to 3 shared the machine with other work that had a higher priority, and got about 12 cores of it. So their times say little, and real servers were starved in ways that a quiet machine would not show.

| Run | Commit | Time | Real failures | Chance failures |
|---|---|---|---|---|
| 0 | 04b948cd with the new runner; no linters or planted bugs | 4 min to build, and 24 to run | None | Six, at loads up to 950: `abuse`, `overload`, `signer-change`, `hostile-anchors`, `promises wallets`, TypeScript's statements |
| 1 | 63d180b5 | Stopped after 15 min | About 60 tests of the gateway, 6 of `standing`, 1 of the archive, and the client's vectors | Three, at a load of 700: `owed`, `promises few`, and the devnet under the race detector |
| 2 | dfcef885, with `GOMAXPROCS=18` | Stopped after 26 min | 17 tests, and the planted bugs of six packages. `bench/briefly orders` failed because its build cache was trimmed under it. | `long-range`, `abuse` |
| 3 | 953e1e8f, with `GOMAXPROCS=22` | 33 min, and 26,200 s of a core | 9 tests, the planted bugs of nine packages, and `bench/briefly ageing` | Four: `meddlers`, `promises wallets` at a load of 630, a gateway's test under the race detector, and `TestAHoleThatThePlanAccepts…` |
| 4 | 0d06f8da | 18 min, with the last job ended by hand | One TypeScript test, three planted bugs, and `bench/briefly ageing`, which hung | Three: a short signature in `TestEachAnchorReplaces…`, a base block that was still in memory in `TestAResumedStream…`, and a first turn that was a hand-off in `TestAMandateThatContradicts…`. Each scene was mended. |
| 5 | 59af5baa | 954 s | None | None |
| 6 | 39712766 | 897 s | None | Two: [a frozen bucket still answered](bugs/bug-frozen-bucket-answers.md) in `lost-gateways`, and an older wallet paid its oldest call last after an outage |
| 7 | 39712766, by the project's CI | 869 s | None | None |
| 8 | 51e0ad10, the first with a window of heights and version 4 as the default | 47 min, beside other work at a load of 200 to 350 | 21 checks, and the planted bugs of nine packages. Eight checks waited in vain on a winner that kept its turn. One planted bug's test showed [a real loss](bugs/replicas-lease-after-the-switch.md). | `abuse`, `mute-flood`, a race in the test of eight replicas, and two that were the product's: `archive-gap` and `acceptance` |
| 9 | e0d27fbb | 977 s | One planted bug of the rules survived. Four tests of the store raced on their own counters, since a file and its folder are now synced side by side. | Two scenes, both mended: a race of deadlines that gave three requests 1.2 s, and a test of `verify` that needed a block to have an object to itself |
| 10 | b2ff4825 | 876 s | | Crawling signers had a p99 of 44 s against 42, which was [the product's fault](a-window-of-heights.md#what-else-had-to-change) |
| 11 | ca594a4f | 861 s | None | `promises wallets`, by [a mistake in the audit](bugs/audit-counted-a-skipping-anchor.md) that needed a reorg between two switches |
| 12 | ca594a4f, by the project's CI | 1,348 s | None | None |
| 13 | 2a4a1df0, with bulk transfers, private networks and changes of keys | 1,530 s, beside other work at a load of 250 | Three tests, the linter, and the planted bugs of nine packages | `overload` in simulated time, which was [the product's fault](bugs/queued-never-sent-again.md) |
| 14 | 8f1166f3 | 1026 s | A guide's example used accounts that its devnet lacked | The linter met another's lock. Two drills in simulated time, the thaw and crawling disks, both since mended in the product. [A test of prices](replaced-tests.md#a-fee-that-was-a-guess). |
| 15 | 7d3fcb46 | 795 s | None | None |
| 16 | 7d3fcb46, by the project's CI | 963 s | None | None |
| 17 | 1ea28756, with declined elections, address records and payouts in parts | Stopped after 32 min, beside other work at a load of 650 to 850 | None in what had ended. The linters and `make test` passed. | Seven: `promises few`, `signer-change`, `mishaps`, `hostile-anchors`, `abuse`, the devnet under the race detector, and a planted bug's test of the front. `signer-change` showed a mistake in the drills. |
| 18 | 21fdbca3 | Beside other work, at a load of up to 720 | Two planted bugs of the Go client survived | `ExampleConfig_onError`, which was the client's fault |
| 19 | e266838b | 1,156 s | None | None |
| 20 | e266838b, by the project's CI | 1,167 s | None | None |
| 21 | fb394482, with the first cures | 1,826 s, beside other work at a load of up to 490 | Two tests of the wallets' commands, one of TypeScript's, and the planted bugs of four packages | A race in a new fixture of `salvage`, since mended. An example of TypeScript's guide to money printed `anchored` for `confirmed`; nothing was changed. |
| 22 | b06d27e8 | 1,325 s, beside other work at a load of up to 440 | None | None |
| 23 | a6a32654 | 993 s | None | None |
| 24 | a6a32654, by the project's CI | 1,086 s | None | `TestAnEmptyNodeCatchesUpHoweverLongTheTurnHasLasted`, under the race detector. It was the product's fault: a node kept asking peers that it had caught lying. |
| 25 | c796bd0d, with the work on speed | 2,179 s, beside other work at a load of up to 300 | None | Two, [both mended in the product](looping-the-tests.md): a read that rested too long in an outage, and a replica's book that wrote too much at once |
| 26 | 91aa2364 | 952 s | None | None |
| 27 | 91aa2364, with a cold cache | 1,034 s | None | None |
| 28 | 91aa2364, by the project's CI | 1,000 s | None | None |
| 29 | 4e152ab1 | 2,605 s, beside other work at a load of up to 1,290, with one shell's share of the cores | Two planted bugs of `tenure` survived, and a test that is expected to fail skipped itself | Eleven: `promises few`; the drills `money`, `abuse`, `hostile-anchors`, `lost-gateways` and `long-range`, which then passed on less busy cores and were not traced; eight replicas; the planted bugs' tests of the front and of the replicas; a test of power cuts, which was wrong; and `BenchmarkStages` |
| 30 | 7c815a1f | Stopped after 3 min, for a newer commit | None in what had ended | None |
| 31 | f45a5a0a | 1,059 s | One test of catching up, in three lanes: a new fixture had taken its member's key | None |
| 32 | 0815fdc3, with a cold cache | 1,209 s, for two minutes beside 16 more drills | None | Two, both open: [`slow-signers`](bugs/an-election-beside-a-slow-signer.md), and `TestAnOrderBelowTheReserve…/TypeScriptByLease` under the race detector, which decided nothing for 180 s. Its Go twin had failed so in run 29. |
