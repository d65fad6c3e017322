# A gateway that had lost its base node stayed ready, and clients gave up true tokens for its own

**How it showed.** One of two gateways lost its base node, and went on following blocks. All nodes were honest.

- The other gateway was then killed. About 10 s later the Go and TypeScript clients showed a final height of 10 after 44, a `final` transfer as `confirmed`, and a `reorg` that had not happened.
- With both gateways up behind the shipped proxy, 4 commands of 12 ran out of time. The gateway refused their reads but passed `/readyz`, so the proxy kept them there.

**Found by** a tester of the clients, on real processes.

**Cause.** Such a gateway is [current](../docs/protocol.md#a-gateway-that-is-current), since that speaks only of blocks. A client that is told `behind` for 10 s [tests its token](bug-clients-12.md) by reading a balance with no token.
The gateway answered, so the client took its own token for false, and went on with the gateway's, which had less of the base chain.

**Fix.** Signers now report how far they have read the base chain. Once signers with over 30% have had more of it for 5 s, the gateway fails `/readyz`, and marks the token that it gives a client with none.
The Go and TypeScript clients never give up a token for a marked one. The final height alone would not do, since an anchor or a base block can come while nothing becomes final.

**Test.** `TestAGatewayKnowsThatItsBaseChainLagsOnceOverThirtyPercentHaveLongHadMore`, `TestAGatewayThatHasLostItsBaseNodeIsNotReadyAndMarksANewClientsToken`, and `TestATrueTokenIsNeverGivenUpForLessOfTheBaseChain` with its twin in `replies.test.ts`.

**Cost.** A signer's report has one more field. A client that has seen more of the base chain gets no status, history or stream from such a gateway until its base node is back. Balances and payments go on.
