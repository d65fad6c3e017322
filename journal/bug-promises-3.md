# A gateway on an old copy of `data` took `final` back

**How it showed.** A gateway was restored from a recent copy while its base node was down. It caught up with the signers, and answered with a lower `final_height` than it had shown.

**Cause.** A copy of the base chain that was under six base intervals old counted as read, so the node became active without its source.

**Fix.** A gateway must read its source to the tip before it answers. Signers and producers keep the shortcut, since they show clients nothing.

**Test.** `TestAGatewayThatRestartsAnswersOnlyOnceItHasReadTheBaseChain`.

**Cost.** A gateway that restarts while its base node is down answers nothing until that node is back.
