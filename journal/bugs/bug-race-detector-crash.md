# `make race` failed by chance, in two ways

- **Found by** a model that looped the quick tests on a busy machine.

## The race detector crashed

- **How it showed:** In one run of ten, `internal/node` died of SIGSEGV in `__tsan::SlotLock`, below `runtime.(*timer).maybeRunChan`. No test had failed.
- **Cause,** by reading Go 1.26.8's `runtime/time.go`: All timers of a `synctest` bubble share one context of the detector. A `select` runs a timer that is due on its own thread, so two threads can use that context at once.
- **Fix:** The cause is Go's, and stays. `test/race` runs a package once more if only the detector crashed. One thread for each package would avoid the crash, but the packages that simulate whole networks already take minutes on all cores.
- **Test:** None in the project. The script was given the saved crash, which got a second run, and a saved panic, which did not.

## `TestAStaleAnswersMarkIsNotOlderThanTheAnswerNorNewer` panicked

- **Cause:** It waited for the index to have a block, and not for the gateway to show it. Its request, which has no connection, then had to wait.
- **Fix:** The test waits for both. Its demands are the same.
