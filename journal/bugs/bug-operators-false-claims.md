# Five things that the operator's pages said were false

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By following them.

- "An old copy of `data` is safe to restore" was not true of the role `base`, whose folder is the only copy.
- No command wrote the "last balances" from which to found a new network.
- `admin` was "optional", and the role `base` refuses it.
- `init gateway --history DIR/data/history` said that this history survives the loss of `data`.
- The systemd unit lets a node write only in its own folder, and the guide did not say to add a `--history` folder.

**Cause.** The pages were written for the usual case, and nothing played these.

**Fix.** `audit --write-balances` writes the last balances, after a replay that found no violation. `init` sees that a folder is inside `data`. The other three sentences are corrected: the base role simulates the outside world, and has nobody to fetch from.

**Test.** `TestANetworkThatIsNoDevnetIsReplayedFromItsOpeningBalances`, `TestAFolderInsideDataIsNotSaidToSurviveIt`. The unit was not run under systemd.

**Cost.** None.
