# A gateway that was cut off, or had just woken, denied confirmed payments and gave old balances

What this page calls open was later closed by [one rule for reads](../vouching.md), which also says what is left. The rest is as it was written before that.

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A shop asked a cut-off gateway about a confirmed payment, and got `not_found` with `retry: false`. A balance read with no token was the old one.
After a pause or a partition the gateway did the same with `/readyz` at 200, until it had caught up.

**Cause.** Reads never asked whether the gateway was cut off. And the gateway took any heartbeat and any new block, even an old one, as a sign that all was well.

**Fix.** A gateway works out whether it is [current](../../docs/protocol/reads.md#a-gateway-that-is-current), from the word of signers with over 30% of the weight.
Unless it is, it is not ready, and says `behind` to every read of the present state that has no token, and in place of every `not_found`. Three details matter:

- A signer vouches by what it has signed, and not by its tip. A block can be confirmed elsewhere before its signers see the certificate.
- A signer that has not caught up does not vouch, since an empty disk would vouch for anybody.
- A refusal gives a client with no token the empty token. Clients keep the token of every reply, so any other would get the old answer at the next try.

At first a gateway failed `/readyz` for the whole of a stall that began while a block was being signed, and so the drill `long-outage` failed now and then. It must refuse reads
with no token then, but it now stays ready while signers with over 30% have committed nothing above its tip. The chain cannot go on without them, so no other gateway would confirm
a payment. See `TestAGatewayKnowsOfAStallThatBeganInTheMiddleOfABlock` and `TestAGatewayStaysReadyInAStallInWhichItCannotBeCurrent`.
In simulated time, with regions and blocks of 500 ms, a partition was begun at 190 different moments. Of the 380 checks of a gateway, 21 met that state, and it was ready in all 380.

**Test.** `TestAGatewayThatMayBeBehindServesOnlyTokensAndDeniesNothing`, `TestARefusalGivesNoTokenThatWouldGetAnOldAnswer`,
`TestAGatewayIsCurrentInAStallOnlyWhileOverThirtyPercentVouchForIt` and `TestSignersVouchOnlyForAGatewayThatHasAllThatTheySigned`.

**Cost.** In a stall with no more than 30% of the weight in reach, only reads with a token are served. So it is in a stall that begins after the signers in reach have signed
the next block. A gateway asks each signer twice a second. The reply to that call has three more fields.

Reads with no token were measured once on real processes, with four signers and two gateways on four cores. With half the weight paused, 693 of 693 were served.
With three quarters paused, all 135 were refused, and all 135 with a token were served. In a flood of 80,000 transfers a second, of which blocks took 19,000,
1,350 of 1,350 were served, the slowest in 30 ms. `balance`, `send` and `statement` waited out the refusals. The Python client now does too.

**What is left.** A read with no token can miss the blocks of the last interval and 2.5 s. It seldom misses any, since it now [waits for the signers](bug-gateway-paused-machine.md); the times above are from before that.

**A new client** could at first get round the refusal. `/v1/status`, `/healthz` or a pending payment gave it a token, which then bought old balances. To give it no token would break P3,
since another gateway could next show it less than that status. So a gateway that is not current gives it a *marked* token, with a zero before the work. No answer is older than that token,
but it counts as none where the gateway must be current. A reply from a current gateway has no mark, and the Go and TypeScript clients and the explorer drop the mark when they merge the two.
`TestANewClientGetsNoTokenThatBuysAnOldBalance` and the vectors' `tokens` show it. The cost is one more rule for clients that merge tokens. And in a stall in which the gateway cannot be current,
a new client, such as an explorer page that has just been opened, gets the status but no present state.
The token that the Go client makes from `Config.Height` is marked too. At first it was not, so every wallet command after the first took old balances. The same test shows it.

**A token from before the cut** still buys an answer, since the gateway cannot tell a cut from a stall of 70% of the weight, in which such reads are to go on. A wallet used to take that answer, though its
other gateway was current. The reply now has `Quillway-Current: false`, and the Go and TypeScript clients then ask their other gateways, take a current one's answer, and stay with that gateway.
See `TestAWalletWithAnOldTokenPrefersAGatewayThatIsCurrent`, and "an answer that may be old" in TypeScript. In such a stall each read goes to every gateway, and one that is silent delays it by 4 s.
A lying gateway that never sends the header then becomes the client's first choice, as it does whenever the honest ones refuse. Proofs still hold it.
The Python client sends no token, so it needs no such rule. The explorer has one gateway, and shows when that is cut off. The API's description at first lacked the header.

**Dates.** At first a recent date on the tip was enough. Signers allow a date 5 s ahead, so a block that came late could look new, and so could any block to a gateway whose clock was behind.
Signers that held their votes until the date came would not have mended the second case, and would have cost a producer its turn for a clock 2 s ahead. So a date alone now counts for nothing, and a gateway
asks the signers all the time. With 200 signers that is 400 small calls a second. One that reaches too few [asks them through another gateway](bug-gateway-second-hand.md). If it cannot, it serves only tokens, even while
it gets blocks. See `TestADateAheadDoesNotHideThatABlockCameLate`.

**Two ways round the mark** were suspected, and both were real. A halted gateway opens a stream without being current, and gave a new client event ids with no mark:
`TestAHaltedGatewaysEventsGiveNoTokenThatBuysAnOldBalance`. And the explorer kept any token, so one that was padded with zeros outranked all later ones:
`TestTheExplorerKeepsOnlyTokensThatAreWellFormed`.

**Still open.** A client that reaches no current gateway gets the old balance for its token. Only refusing every read in a stall of 70% would close that.
`TestNoTokenGetsAnOldBalanceFromAGatewayThatIsCutOff` is expected to fail.

**In the tests.** A busy machine can stall blocks for so long that a read with no token must be refused. Tests that read once now ask again after `behind`, and only after that.
The drills ask again only where they expect another refusal, such as a hole's. The newcomer of `abuse` sends no token, and must still be served at every first try.
The audit's sample of balances sends a token, so that a gateway which is cut off is still checked.

## A stall in the middle of a block

A check from outside saw reads with no token refused for a whole stall, with over 30% of the weight in reach. Those signers had signed the next block, so they did not vouch.

No rule can serve those reads rightly. Say that 60% have signed a block, and the rest go silent with the producer. Either they are down, or they signed too, and a gateway on their side has confirmed
the block to a wallet. This gateway and the 60% see the same in both cases. In the second, the old balance is wrong. In the first, the new one is not confirmed, and may never be.
So the gateway refuses. `TestAGatewayIsCurrentInAStallThatBeganInTheMiddleOfABlock` is expected to fail.
