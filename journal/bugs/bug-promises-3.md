# A gateway on an old copy of `data` took `final` back

**Found by** the outside check of commit 59b8f94, on real processes.

**How it showed.** A gateway was restored from a recent copy while its base node was down. It caught up with the signers, and answered with a lower `final_height` than it had shown.

**Cause.** A copy of the base chain that was under six base intervals old counted as read, so the node became active without its source.

**Fix.** A gateway must read its source to the tip before it answers. Signers and producers keep the shortcut, since they show clients nothing.

That was not enough if the base node was behind too, as when both come from one old copy. So the gateway also waits for as much base work as its tip's turn had when it caught up.
Only a base block that no block's turn names yet can still be missed.

**Test.** `TestAGatewayThatRestartsAnswersOnlyOnceItHasReadTheBaseChain` and `TestAGatewayThatStartsWaitsForABaseNodeThatIsBehindTheSigners`.

**Cost.** A gateway that restarts while its base node is down or behind answers nothing until that node has caught up. Its log says so.
