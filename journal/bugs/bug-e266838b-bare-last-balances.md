# Last balances with no notes founded an open network, and no check showed it

Found by a model that tested the fix of [keys-8](bug-e266838b-keys-8.md), and wrote none of the code.

**How it showed.** A file that was cut down to addresses and amounts passed for a hand-made one. And `genesis check` said that the balances matched, though the founder had made the network open or added a follower.

**Cause.** Only notes and nonces marked a file as last balances. The check compared rows, and not settings.

**Fix.** A row for the network's own account marks it too, since only fees fill that account. Such a file needs `--private` or `--private=false`. The check lists each setting that differs from the file's, and fails if privacy has gone, unless it is given `--now-open`. Other changes only print, since a founder may make them by the guide and the signers can undo them.

**A second fix.** A chain that never took a fee had no such row. A private network's file now always has it, with an amount of 0 if need be. To demand `--private` or `--private=false` of every hand-made file would have broken each founding by the released guide.

**Tests.** `TestLastBalancesThatHaveLostTheirNotesAreKnownByTheirFees`, `TestLastBalancesWithNoNotesAndNoFeesFoundNoOpenNetwork` and `TestACheckShowsWhatTheFounderHasChangedAndStopsAPrivateNetworkFromOpening`.
