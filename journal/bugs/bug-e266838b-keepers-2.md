# A stolen signer that was removed still read the whole private ledger

**keepers-2. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** A signer had joined as the guide says, as a follower first. After `--remove`, its node got every later block, and its key read any balance. The commands said that the settings would not change.

**Cause.** Only the flags for followers changed their list.

**Fix.** A proposal works out which members would have no role left, and `Settings.DropFollowers` takes them off the list, unless `--add-follower` names them. That covers `--replace`, gateways and producers. To drop the entry when the member joins would not have helped those that have joined already. If a leaver stays a follower, as in an earlier release's proposal, every approver is told.

**A sibling.** `rekey` named no follower when no history showed the outgoing spender. It now names each that may be that spender, as it does for a pocket's takers.

**Tests.** `TestAMemberThatLeavesAPrivateNetworkReadsNoMoreUnlessTheProposalSaysSo`, `TestAChangeOfKeysNamesEveryFollowerThatMayBeASpenderWhichNoHistoryShows`.
