# A restart of a slow base role let a held change of signers through

**B3. Found by** a model that tested 72e50e95; [its first entry](bug-72e50e95-members-2.md) left it open below rule version 4.

**How it showed.** A change was held because the base role's clock was slow. It went through as soon as that role stopped answering, and `verify` then took receipts that were buried after their signers had retired.

**Cause.** Signers counted the simulator's time as unknown while it did not answer, or had gone back.

**Fix.** They go by the date of its last block and the time since, which is a lower bound whether it answers or not. That block is on disk, so nothing new is saved. The condition was deleted.

**Cost.** Below version 4, signers that restart when the simulator has been down for six intervals hold a change of signers until its next block. They already did so if it was up and had paused.

**Tests.** `TestAChangeThatIsHeldForTheSimulatorsClockStaysHeldWhileTheSimulatorIsDown`, `TestASimulatorThatIsDownHoldsUpNoChangeOfSignersIfItsClockWasRight`.
