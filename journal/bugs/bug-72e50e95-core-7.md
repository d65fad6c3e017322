# A token hid from a submission that its gateway had lost its base node

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A client sent its bytes again with its token, 8 s after the payment was final, and got a plain `confirmed`. A look-up with that token got `behind`.

**Cause.** Submissions skipped every check if they had a token. Reads make an exception while the base chain lags.

**Fix.** Submissions make the same exception.

**Test.** `TestATokenBuysNoOldStatusOfAResentTransferFromAGatewayThatHasLostItsBaseNode`.

**Cost.** None. New payments do not wait.
