# A gateway that had lost its base node stayed ready, and clients gave up true tokens for its own

This bug is partly open.

**How it showed.** One of two gateways lost its base node, and went on following blocks. All nodes were honest.

- The other gateway was then killed. About 10 s later the Go and TypeScript clients showed a final height of 10 after 44, a `final` transfer as `confirmed`, and a `reorg` that had not happened.
- With both gateways up behind the shipped proxy, 4 commands of 12 ran out of time. The gateway refused their reads but passed `/readyz`, so the proxy kept them there.

**Found by** a tester of the clients, on real processes.

**Cause.** Such a gateway is [current](../docs/protocol.md#a-gateway-that-is-current), since that speaks only of blocks. A client that is told `behind` for 10 s [tests its token](bug-clients-12.md) by reading a balance with no token.
The gateway answered, so the client took its own token for false, and went on with the gateway's, which had less of the base chain.

**Fix.** Signers now report how far they have read the base chain. While signers with over 30% have more of it, the gateway marks the token that it gives a client with none. After 5 s of that it fails `/readyz`.
The Go and TypeScript clients never give up a token for a marked one. The final height alone would not do, since an anchor or a base block can come while nothing becomes final.

**Test.** `TestAGatewayKnowsThatItsBaseChainLagsOnceOverThirtyPercentHaveLongHadMore`, `TestAGatewayThatHasLostItsBaseNodeIsNotReadyAndMarksANewClientsToken`, and `TestATrueTokenIsNeverGivenUpForLessOfTheBaseChain` with its twin in `replies.test.ts`.

**A flaw of that fix.** At first the mark also waited for 5 s. The same tester froze the gateway, and woke it before its base node. The clients were already trying again, so they took its token in those 5 s.

**A second flaw.** If the signers shared the lost base node, they had no more than the gateway, and it marked nothing. A tester of that fix found it, on real processes.
A gateway now also marks the token once its base node has been silent for 9 s: `TestAGatewayWhoseBaseNodeIsSilentMarksANewClientsToken`.

**The command line.** The tester of the clients also saw `quillway status` print a final height of 11 after 61, since each run starts with no token. The status now has `base_lags`, and the command then prints no heights, and exits with 2.
`TestTheStatusCommandShowsNoFinalHeightOfAGatewayThatHasLostItsBaseNode` shows it. Any other caller with no token still gets that status, with `Quillway-Current: false`, since a gateway's operator needs it.

**Cost.** A signer's report has one more field. A client that has seen more of the base chain gets no status, history or stream from such a gateway until its base node is back. Balances and new payments go on. A payment that is sent again once others have it anchored stays pending at that gateway.
While a gateway's base node is silent, a new client's reads all wait for the signers, as those with no token do, and a false token cannot be given up there.

**A third flaw.** The shared base node may answer, and have lost its peers. The gateway then sees only a base chain that is slow, and marks nothing, so clients still took `final` back. The same tester pointed that out.

The Go and TypeScript clients now remember the highest blocks that they have shown as anchored and as final. Before they give up a token they read the gateway's status, and keep the token if that has less.
A token from an earlier run counts as having shown all its blocks as final. A status that was shown for a block which does not exist counts for nothing, so [a liar](bug-clients-12.md) still cannot end a client's reads.
The tests are `TestAGatewayWhoseBaseNodeHasLostItsPeersTakesNoStatusBack` with its twin, `TestASavedTokensWorkIsGivenUpOnlyOnceItsBlocksAreFinal` and `TestAFinalHeightFromTheFutureEndsNoRead`.

It costs time. A liar that gives a false token, and calls a true block final too early, holds up the status, histories, streams and receipts at other gateways until that block is final. On Bitcoin that is about an hour, where it was 10 s.
So does a saved token with false work. Payments go on.

**Still open.** If no status would be taken back, the client gives the token up. The base tip and the depths can then be lower than it had shown, and a stream reports a reorg of depth 0 that takes no anchor away.
A client with no base node gets the same bytes from an honest gateway that is ahead as from one that lies about the work, and that lie never comes true. So it cannot both keep the one token and get past the other.
A client with a base node of its own could tell them apart, but `ledger.BaseChain` says only whether it holds a block, and not which of two is later. That has not been tried.
`TestAClientKeepsItsTokenAtAGatewayWhoseBaseNodeHasLostItsPeers` is expected to fail.
