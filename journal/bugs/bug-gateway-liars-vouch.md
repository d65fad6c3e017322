# Lying signers could vouch for a gateway that was behind

What this page calls open was later closed by [one rule for reads](../vouching.md), which also says what is left. The rest is as it was written before that.

**How it showed.** A test gave a gateway three kinds of answer. Liars with 30% of the weight said that they had signed nothing new, and so did a late honest signer with 1%. The rest said that they
had later blocks. The gateway stayed [current](bug-gateway-2.md) for all 20 s of the test, so it would have denied confirmed payments.

**Cause.** No block is signed without one of any signers that have over 30%. But that one may be a liar, who signs and denies it. The others' word counted only if they were a whole quorum, and 69% are not.

**Fix.** Nobody's word counts from the time when signers with over 30% say that they have a later block. One of those is honest, so liars alone cannot stop reads in this way.

**Test.** `TestLiarsAndALateSignerCannotVouchAgainstTheWordOfOthers`. `TestAGatewayThatFallsBehindAQuorumSendsItsWalletsOn` demanded the old rule of 69%, and now demands it of 30%.

**Cost.** None while nobody lies, since no block can then be confirmed before the time that is vouched for.

**Through other gateways.** A gateway that hears under 70% of the weight now also [asks the signers through other gateways](bug-gateway-second-hand.md). So one honest gateway on the other side of the cut
ends the lie within 2.5 s: `TestLiarsAndALateSignerCannotVouchForAGatewayThatReachesAnHonestGateway`.

**Against an anchor.** A gateway that heard only the liars and a late signer stayed current even when its base chain had an anchor of a later block. An anchor a few blocks ahead does not make a node catch up again.
Nobody's word now counts while there is such an anchor. Its certificate is enough, since the liars choose whether the gateway gets the block's head. `TestLiarsAndALateSignerCannotVouchAgainstAnAnchor` plays both.
The cost is that whoever holds a quorum of the keys in office can stop reads with no token by anchoring a block that he withholds. That stops the gateway's confirmations anyway.

**Found by** a developer, reading the code, for the case of the anchor.

**Still open.** A gateway that hears only the liars and the late signers is misled until its base node shows it such an anchor, which on Bitcoin takes about ten minutes. Take liars with 30%, a late signer with 1%, and the other 69% out of reach by every way.

- If the 69% are down and nobody lies, the chain is stalled, and the gateway must answer: reads are to go on while over 30% vouch.
- If the 69% are signing with the liars, the gateway must refuse.

The gateway gets the same bytes in both cases, so no rule can do both. To demand 70% whenever 70% can be had does not help, since here they cannot be had.
Signed answers would convict the liars afterwards, but would not stop the lie. Only the base chain differs, and only once it has that anchor.
To be safe the gateway would have to demand over 60%, and so refuse reads with no token in every stall with 40% of the weight down.
`TestLiarsAndALateSignerCannotVouchForAGatewayThatHearsNobodyElse` is expected to fail.
