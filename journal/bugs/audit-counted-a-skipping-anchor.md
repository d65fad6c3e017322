# The audit counted an anchor that skipped a switch of settings

- **How it showed:** one run of `test/outside/promises 1 wallets` in three found four marks that were lower than their base blocks gave: 192 anchored and then 200, against 207. A gateway had been taken off the list and put back, just before a reorg.
- **Cause:** the nodes were right. An anchor may skip no switch, but the audit compared only the signer sets, which a switch of settings leaves alone. While statuses were held only to an upper bound, that made the audit lenient. Marks must be exact, so it then accused honest nodes.
- **How we knew:** the run's records were gone, so this is from reading. The nodes' heights rose in two steps that were both under the audit's, as they do when each switch takes its own anchor. A new scene of `hostile-anchors` posts such an anchor, and gave the same three messages on real processes: 28 anchored and then 37, against 40.
- **Fix:** the audit compares epochs.
- **Tests:** that scene, and `TestEachBrokenPromiseIsFound/anchored_past_a_switch_of_settings_alone`.
