# At a gateway that was cut off, a wait ended early with a lower status and no reason

**Found by** the outside check of commit 59b8f94, on real processes.

**How it showed.** `?wait=final` for a confirmed transfer came back within a millisecond as `confirmed`. A wait that began during a cut ended early as plain `pending` once the cut was over.

**Cause.** A wait was shortened if any of its transfers was open, and one that is asked for by id is open until it has been searched for. Nothing gave the time back.

**Fix.** A wait gets its whole time back once nothing in it needs a block, or the gateway is no longer cut off. One that does end early always has the reason `cut_off`.

**Test.** `TestAWaitThatNeedsNoBlockLastsAtAGatewayThatIsCutOff` and `TestAWaitEndsEarlyOnlyWithTheReasonCutOff`.

**Cost.** None.
