# A test of the base chain's copy could fail by chance

**Found by** CI.

**How it showed.** `TestDamageToTheBaseChainsCopyIsNotTakenForAReorg` once read a block that it expected to be unreadable.

**Cause.** The test's. It fails every read of the disk, but the copy keeps 256 of the test's 300 blocks in memory, and chooses them at random. Now and then those included the final block and all that lead to it.

**Fix.** The test opens the copy again until that block has to come from the disk. What it then requires is the same.

## A planted bug's control ran out of time

**Found by** CI, on a busy machine. After a planted bug is caught, the same tests run with no bug, and they had the 90 s that mark a hang. The pool's tests then took longer than that. The run with no bug now has ten times as long, unless the bug was caught by running out of time: a tester showed that slow tests would otherwise catch anything. That planted bug also names its test.

## A stand-in gateway panicked on a post with no wait

**Found by** CI, under the race detector. `TestABusySenderSitsOutAnOutageAndHearsOfItsOldestFirst` read every post's timeout. A wallet that is stuck also posts, with none, any transfer that no call is pursuing, and by the order of goroutines
that can be one which has just been signed. The test now lets the waits that run out at an instant be dealt with before it begins a call or seals a block, and every post must still ask for a wait.
With yields planted in the wallet, it panicked in 13 runs of 20 before that, and in none after.

A first fix had the stand-in answer such posts. A tester showed that it then missed a client that asks for no wait at its third retry, and a wallet that resends some of what its calls are pursuing.

## Two more

**Found by** CI.

- The planted bug "a turn never ends" survived once in four runs, most likely because the honest peer was drawn first. Its test now plays that case eight times.
- `TestAnUnfinishedReplyIsFreedWhenItsCallerGivesUp` required all eight links at its end, and on a slow machine one had ended. Why is inferred: the test leaves a frame unfinished on each.
  It now runs in simulated time, and still requires all eight. A first fix required only three, and a tester showed that it missed a link that is dropped a moment after its call, or to make room for another.
