# The program died of SIGILL on a processor without ADX

**Found by** a model that tested the rules of money, and wrote none of them.

**How it showed.** On an emulated Haswell, or QEMU's generic processor, every command died before `main`.

**Cause.** blst's Go binding assumes ADX unless it is compiled with `__BLST_PORTABLE__`, and no build said so.

**Fix.** Releases, `make build` and `make demo` set that flag, and blst then chooses at run time.

**A plain `go build`** still died, since a `#cgo` line applies only to its own package, and blst's constructor runs before any Go code. That was thought to need a fork of blst.

| Option | Verdict |
|---|---|
| Choose blst by a build tag that `make` sets | Every plain build, test and benchmark would get the slower Go code on every processor, unless each remembered the tag. |
| Copy blst's 3 MB of C and assembly into the module | A fork to keep. |
| Have the linker skip the constructor's one call, and choose at run time | Chosen. `ledger/blstcpu` links with `--wrap=blst_fp_sqr`, which cgo allows. A processor with ADX gets blst as before, and any other the Go code. |

Apple's linker has no `--wrap`, so this covers only Linux. The auditor now checks certificates with the Go library on every processor. That is slower, and makes it independent of the nodes' library.

**Test.** `TestTheReleasedPackagePays/on_an_old_processor`, and `TestAPlainGoBuildRunsOnAnOldProcessor`, which also plays the shared vectors there. Both are skipped without QEMU.

**Cost.** None that shows above the noise. In three alternate runs of `BenchmarkCertificate` on a shared machine with ADX, a check took 1.23 to 1.36 ms without the flag, and 1.29 to 1.43 ms with it. `make build` no longer shares compiled code with the tests.
