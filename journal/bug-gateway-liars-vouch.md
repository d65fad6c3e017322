# Lying signers could vouch for a gateway that was behind

**How it showed.** A test gave a gateway three kinds of answer. Liars with 30% of the weight said that they had signed nothing new, and so did a late honest signer with 1%. The rest said that they
had later blocks. The gateway stayed [current](bug-gateway-2.md) for all 20 s of the test, so it would have denied confirmed payments.

**Cause.** No block is signed without one of any signers that have over 30%. But that one may be a liar, who signs and denies it. The others' word counted only if they were a whole quorum, and 69% are not.

**Fix.** Nobody's word counts from the time when signers with over 30% say that they have a later block. One of those is honest, so liars alone cannot stop reads in this way.

**Test.** `TestLiarsAndALateSignerCannotVouchAgainstTheWordOfOthers`. `TestAGatewayThatFallsBehindAQuorumSendsItsWalletsOn` demanded the old rule of 69%, and now demands it of 30%.

**Cost.** None while nobody lies, since no block can then be confirmed before the time that is vouched for.

**Still open.** A gateway that hears only the liars and the late signers is misled as before. It gets exactly the answers that it would get in a stall with the other 69% down, so no rule can tell the two apart.
To be safe it would have to demand over 60%. It would then refuse reads with no token in every stall with 40% of the weight down, and the choice was to serve them while over 30% vouch.
`TestLiarsAndALateSignerCannotVouchForAGatewayThatHearsNobodyElse` is expected to fail.
