# A change of signers passed the chain to signers whose disks were full

**Found by** a tester of the core, on real processes.

**How it showed.** Two of four signers were replaced by new ones that had only their reserve of disk left. `signers show` called them ready, and `submit` went through. Payments stopped at the switch block, until the new operators freed their disks.

**Cause.** Such a signer follows the chain, but votes only on a change. It said so in its condition, and only the doctor read that.

**Fix.** For a change of signers, a full one is not ready: not to the present signers, who wait, nor to `show` and `submit`. For a change of settings alone it still is, since that may be what frees its disk.

**Test.** `TestASwitchWaitsUntilItsSignersHaveRoomOnTheirDisks` and `TestAFullSignerIsReadyForAChangeOfSettingsButNotOfSigners`.

**Cost.** While over 30% of the next set is full, a dead gateway must be unlisted in a proposal of its own, as the guide already said.
