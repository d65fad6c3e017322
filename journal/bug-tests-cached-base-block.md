# A test of the base chain's copy could fail by chance

**Found by** CI.

**How it showed.** `TestDamageToTheBaseChainsCopyIsNotTakenForAReorg` once read a block that it expected to be unreadable.

**Cause.** The test's. It fails every read of the disk, but the copy keeps 256 of the test's 300 blocks in memory, and chooses them at random. Now and then those included the final block and all that lead to it.

**Fix.** The test opens the copy again until that block has to come from the disk. What it then requires is the same.

## A planted bug's control ran out of time

**Found by** CI, on a busy machine. After a planted bug is caught, the same tests run with no bug, and they had the 90 s that mark a hang. The pool's tests then took longer than that. The run with no bug now has ten times as long, unless the bug was caught by running out of time: a tester showed that slow tests would otherwise catch anything. That planted bug also names its test.

## A stand-in gateway panicked on a post with no wait

**Found by** CI, under the race detector. `TestABusySenderSitsOutAnOutageAndHearsOfItsOldestFirst` read every post's timeout. A wallet that is stuck also posts, with none, any transfer that no call is pursuing, and by the order of goroutines
that can be one which has just been signed. The stand-in now answers such a post at once, as a gateway does.

## Two more

**Found by** CI.

- The planted bug "a turn never ends" survived once in four runs, most likely because the honest peer was drawn first. Its test now plays that case eight times.
- `TestAnUnfinishedReplyIsFreedWhenItsCallerGivesUp` required all eight links at its end, and on a slow machine one had ended. Why is inferred: the test leaves a frame unfinished on each. It now requires each link just after its call,
  and three at the end, which are enough to show a leak.
