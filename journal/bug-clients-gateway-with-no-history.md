# `Incoming` and statements never ended at a gateway that keeps only recent blocks

**Found by** a tester of the clients, reading the code.

**How it showed.** With `--history none`, a gateway refused every read of dropped blocks as `unavailable`, with `retry`. A client with no known balance reads an account from its beginning, so it asked again for ever, even if it wanted only recent payments.

**Cause.** Clients go on past missing blocks only if the refusal names a hole, and only an archive named one.

**Fix.** A gateway with no archive names all that it has dropped as a lost hole. Clients then do [what they do at any hole](../docs/wallets.md#when-history-has-a-hole).

**Test.** `TestAGatewayThatKeepsNoHistoryNamesWhatItHasDroppedAsAHole`.
