# After a fork, the last balances could never be written

**Found by** a tester of the audit's fixes.

**How it showed.** Signers that made a fork have over 30% of the weight, so they can refuse to be removed. All that then remains is to found a new network from the last balances.
But `audit --write-balances` wrote nothing, even after the operators had settled the fork as the guide says.

**Cause.** It wrote only after an audit with no violation. Gateways keep the evidence of a rival for good, and the audit counts that as one.

**Fix.** That evidence is no obstacle once all gateways show one chain and none is halted. The audit still reports it, and fails. Any other violation still keeps the file from being written.

**Test.** `TestTheLastBalancesAreWrittenOnceAForkIsSettled`.
