# Below rule version 4: a restart of the base role lets a held change through

- **Found by** a model that tested the signers and gateways, and wrote none of them.
- **How it shows:** If the base role's clock is slow, restarting it lets a held change of signers through. `verify` then accepts receipts that were buried after their signers retired. It was seen twice, and not without its trigger.
- **Cause,** by reading: Signers drop their check as soon as the base node does not answer.
- **Fix:** [A later one](bug-e266838b-B3.md).
- **Test:** `TestAChangeThatIsHeldForTheSimulatorsClockStaysHeldWhileTheSimulatorIsDown`.

**Closed under rule version 4,** where no change is held for a clock. [Trust in retired keys now goes by base heights](../signed-status.md).
