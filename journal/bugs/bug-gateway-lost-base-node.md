# A gateway that had lost its base node stayed ready, and clients gave up true tokens for its own

**How it showed.** One of two gateways lost its base node, and went on following blocks. All nodes were honest.

- The other gateway was then killed. About 10 s later the Go and TypeScript clients showed a final height of 10 after 44, a `final` transfer as `confirmed`, and a `reorg` that had not happened.
- With both gateways up behind the shipped proxy, 4 commands of 12 ran out of time. The gateway refused their reads but passed `/readyz`, so the proxy kept them there.

**Found by** a tester of the clients, on real processes.

**Cause.** Such a gateway is [current](../../docs/protocol/reads.md#a-gateway-that-is-current), since that speaks only of blocks. A client that is told `behind` for 10 s [tests its token](bug-clients-12.md) by reading a balance with no token.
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

**A fourth flaw.** If no status would be taken back, the client still gave the token up. The base tip and the depths were then lower than it had shown, and a stream reported a reorg that had not happened.
The developer of the third fix noted that. An honest gateway that is ahead sends the same bytes as one that lies about the work, and that lie never comes true, so it seemed that a client could not keep the one token and get past the other.

Time tells them apart. The client notes the gateway's height when it first doubts the work. The gateway is current, so every later block was signed after the token was given. Once such a block is final there, the gateway has six
base blocks that were mined after any that a true token can name. If it still has less work than the token, the token is false, and only then does the client give it up. A token whose height does not exist is a lie in any case, and goes after 10 s as before.

Asking the client's own base node was weighed. Most clients have none, and that node can lose its peers too.

The tests are `TestAClientKeepsItsTokenAtAGatewayWhoseBaseNodeHasLostItsPeers`, and `TestATokensWorkIsGivenUpExactlyWhenAYoungerBlockIsFinal` with its twin. Older tests had required that false work alone be given up within 25 s, at a gateway whose base chain
stood still. That was this bug, so they now use a token whose height is false too, or a gateway at which blocks become final.

False work with a true height now costs as much as a status that is shown too early: about an hour on Bitcoin, and longer if the chain is stopped. A liar could already cause that hour. Honest gateways pay nothing, and a client that has caught the liar [does not wait so long again](bug-clients-rising-false-token.md).

**With a liar among the gateways** a client can still be shown an older base tip. A tester of that fix showed it on real processes: a third gateway gave a false height, and the client gave up the true work along with it.
The work could be made to wait for finality in that case too. But the base tip has no proof, so the same liar, asked at the same moment, could answer with the older tip itself. No rule about tokens can prevent that,
and it is listed under [what a gateway can still do](../../docs/wallets/trust.md#what-a-gateway-can-still-do).

That breaks no promise that the documents had made. `Status` checks only the chain's id, and in both clients its documentation already said "Nothing in it is proven" before any of these fixes.
The guide promised that the token keeps answers from going back only "among honest gateways". Its list of what a liar can do did not name the base tip, and now does.
