# A node that was halted or lacked history was called ready

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The admin `/readyz` answered 200 at a halted signer. It and the doctor also passed a node that was still fetching history, so a rolling restart went on to wipe the other copy.

**Cause.** Both looked only at the phase, and `/readyz` at `cut_off`.

**Fix.** Both fail while the node is halted, lacks transfers that it means to keep, or lacks its vote key. `/readyz` names which.

**Test.** `TestANodeThatHasCaughtUpIsReadyOnlyIfItDoesItsShare`, `TestANodeThatDoesNotDoItsShareIsNotCalledWorking`.

**Cost.** A rolling restart waits for history to be fetched.
