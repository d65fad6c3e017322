# `Incoming` and statements never ended at a gateway that keeps only recent blocks

**Found by** a tester of the clients, reading the code.

**How it showed.** With `--history none`, a gateway refused every read of dropped blocks as `unavailable`, with `retry`. A client with no known balance reads an account from its beginning, so it asked again for ever, even if it wanted only recent payments.

**Cause.** Clients go on past missing blocks only if the refusal names a hole, and only an archive named one.

**Fix.** A gateway with no archive names all that it has dropped as a lost hole. Clients then do [what they do at any hole](../../docs/wallets/receive.md#when-history-has-a-hole).
On real processes, two more questions then still needed dropped blocks, however recent the period. The list of a producer's tenures now passes over another's tenure whose start is gone,
and the search by time begins among the heads that are kept.

**What is left.** Such a gateway still refuses, with `retry`, a time before its oldest head, and the tenures of the producer whose tenure it has only the end of. Those calls end at their deadline, with that reason. List a gateway that keeps history.

**Test.** `TestAGatewayThatKeepsNoHistoryNamesWhatItHasDroppedAsAHole`.
