# A wait for `final` hung at a gateway that knew that it could not answer

marks-7, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It got `behind` only at its timeout.

**Cause.** Waits ended for a cut, a halt or a stop, and never asked about the mark.

**Fix.** A wait ends, with that refusal, at the first block after the gateway has given up on its status.

**Test.** `TestAGatewayThatStaysWithoutAMarkIsNotReadyAndEndsWaitsForAStatus`.
