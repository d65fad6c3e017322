# A rolling restart dropped a change of signers that was waiting

**How it showed.** A change was submitted before its new signers ran. Gateways, signers and producers were restarted one at a time. The new signers then started, and the change never took effect. Nothing said so.

**Found by** a tester of the core, on real processes.

**Cause.** Nodes held such a change only in memory. Once the gateways had restarted, nobody passed it to a signer that had lost it.

**Fix.** Each node saves the changes that it holds in `data/changes`, within half a second, and offers them to itself when it starts. Passing them on more widely would not have outlasted a stop of all nodes, which an upgrade can need.

**Test.** `TestASwitchThatWaitsOutlastsRestarts`.

**Cost.** One more small file, which earlier versions ignore. Restarting every node no longer withdraws a change: another change must cancel it.
