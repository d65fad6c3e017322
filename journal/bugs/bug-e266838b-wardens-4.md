# A gateway that had just woken gave a lower status for an older token

- **Id:** wardens-4. **Found by** a model that tested e266838b and its fixes, and wrote none of the code.
- **How it showed:** 3 s after one gateway had said `final`, another woke from SIGSTOP and said `confirmed` to a request with the payment's own token.
- **Cause:** A request that waits at the socket is answered before the gateway has read either chain. [The earlier fix](bug-72e50e95-members-3.md) needed an anchor to have been read, and its test waited for one.
- **Fix:** A token does not count for a status while the signers' last word is old and the gateway has not yet asked for ten ticks. Ticks do not pass in a pause. If no signer answers by then it is a stall, and the token counts as before.
- **Cost:** As a stall begins, such a read or payment waits for up to 1.5 s.
- **Tests:** `TestAGatewayThatHasJustWokenAsksTheSignersBeforeATokenCounts`, `TestATokenStillGetsAStatusAsAStallBegins`.
- **Left open:** A token still rests on vouching of the last 2.5 s, and counts at a gateway that lags. To end that, every read of a status would wait for a round of questions.
