# Signers that had all lost their data refused the snapshot of a gateway that was listed after the genesis

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Whole nodes ran through accidents drawn from seeds. In one, a switch had replaced the gateway, and then every signer and producer lost `data`. The gateway had the whole chain and offered its snapshots.
The others logged "no peer offers a snapshot that would help" for ever, and no block was signed.

**Cause.** A snapshot that only strangers offer is not taken. A node that is behind knew the newest signers from the anchors, but took the gateways and standing producers from its own tip, which was the genesis.

**Fix.** It takes those from the newest valid anchor too (`View.Settings`). That only says whom to ask: every head, block and piece is checked as before.

**Test.** `TestAnEmptyNodeTakesTheSnapshotOfAMemberThatASwitchHasNamed`.

**Cost.** None. If the only node with the chain is not listed, or its switch has no anchor yet, operators must still name it under `peers`.
