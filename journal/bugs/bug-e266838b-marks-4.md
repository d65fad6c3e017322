# Through a tie on the base chain, a gateway refused statuses and stayed ready

marks-4, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `/readyz` gave 200 while `/v1/status` gave 503, until the next base block.

**Cause.** Readiness compared base heights, and reads asked whether the base node bears the mark out.

**Fix.** `staysWithoutMark` decides for reads, readiness and the doctor.

**Test.** `TestAGatewayThatStaysWithoutAMarkIsNotReadyAndEndsWaitsForAStatus`.
