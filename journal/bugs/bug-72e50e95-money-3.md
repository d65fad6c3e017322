# The program died of SIGILL on a processor without ADX

**Found by** a model that tested the rules of money, and wrote none of them.

**How it showed.** On an emulated Haswell, or QEMU's generic processor, every command died before `main`.

**Cause.** blst's Go binding assumes ADX unless it is compiled with `__BLST_PORTABLE__`, and no build said so.

**Fix.** Releases, `make build` and `make demo` set that flag, and blst then chooses at run time.

**What is left.** A plain `go build` or `go install` still dies, and so does a wallet that is built that way with cgo. A `#cgo` line applies only to its own package, so this module cannot set the flag for blst. Nor can it fall back to the Go code, since blst's constructor runs first. That would take a fork of blst.

**Test.** `TestTheReleasedPackagePays/on_an_old_processor`. `TestAPlainGoBuildRunsOnAnOldProcessor` is expected to fail. Both are skipped without QEMU.

**Cost.** None that shows above the noise. In three alternate runs of `BenchmarkCertificate` on a shared machine with ADX, a check took 1.23 to 1.36 ms without the flag, and 1.29 to 1.43 ms with it. `make build` no longer shares compiled code with the tests.
