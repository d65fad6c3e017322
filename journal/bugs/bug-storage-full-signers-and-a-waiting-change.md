# While a change waited, full signers filled every other node's disk

**Found by** a tester of the core, on real processes.

**How it showed.** Two signers of four were full, and an approved change waited for new signers that had not been started. The height stood still, yet every other node's blocks grew from 0.8 MB to 43 MB in 140 s.
Producers on small disks died, and could not start again.

**Cause.** [A full signer opens no turn](bug-storage-6.md), unless it holds a change. It opened them for any change, but producers leave out one that must wait. So each turn brought an ordinary block, which was saved and never signed.

**Fix.** It opens turns only for a change that a block could carry now.

**Test.** `TestAChangeThatWaitsHasFullSignersFillNoOtherNodesDisk`.

## A full signer spent its reserve in one write

**Found by** a developer, when that fix made an older test fail four times in ten. A full signer catches up without saving blocks, so that it can help to unlist a dead gateway.
But if the rules had just put the next block on its disk, it saved all that followed with it, and had no room left to vote. It now saves none of them: `TestAFullSignerThatHoldsOneBlockSavesNoneOfThoseThatFollow`.
