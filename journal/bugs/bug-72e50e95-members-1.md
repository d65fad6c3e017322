# Open below rule version 4: restarts hold up a change of signers

- **Found by** a model that tested the signers and gateways, and wrote none of them.
- **How it shows:** If the simulated base chain has had no block for six intervals and signers restart, removing a signer waits for its next block. It was seen twice, and not without its trigger.
- **Cause,** by reading: Since 91b4697c the change depends on `MinersTime`, which after a start falls back to the old tip's date. That commit stays, since it prevents a wrong answer.
- **Fix:** None has been tried.
- **Test:** `TestBelowVersionFourARestartWhileTheSimulatorPausesHoldsUpNoChangeOfSigners` is expected to fail. The same scene passes under version 4.

**Closed under rule version 4,** where no change is held for a clock. [Trust in retired keys now goes by base heights](../signed-status.md).
