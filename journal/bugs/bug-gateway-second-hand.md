# A gateway on a detour took another gateway's word that it was current

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A gateway that reached no signer followed one that lied, and its tip was dated ahead. It took itself for [current](bug-gateway-2.md), so it would have given old balances and denied confirmed payments.

**Cause.** Signers did not sign their answers, so the other gateway could not prove its word. The tip's date was the only check on that word, and the producer chooses the date.

**Fix.** Neither a gateway's word nor a date counts any more. A gateway that hears under 70% of the weight sends a nonce to the gateways that it knows. They ask the signers, and each signer signs its answer with the nonce.
The answers then count as if they had come directly. So a helper whose machine was paused cannot vouch wrongly either.

To refuse every read with no token on a detour would have been simpler. But the gateway would then fail `/readyz`, and a new wallet could not pay through it.

**Test.** `TestALyingGatewayAndADateAheadCannotHideThatABlockCameLate` plays five lies. `TestAGatewayThatReachesTooFewSignersAsksThemThroughAnother` and `TestAGatewayAsksTheSignersForOthersAtItsOwnPace` play the two sides.

**A flaw in that fix.** The helper stopped listening once any 70% had answered. So liars that answered first, with a denial or with no valid signature, could keep the honest answers under the 30% that ends their lie.
Only a signed answer that has the helper's own height now counts towards that. The helper checks those signatures too. `TestLiarsCannotMakeAGatewayPassOnTooFewOfTheSignersAnswers` shows it.

**Cost.** The peers' protocol has two more calls, and is now `quillway/4`. While a gateway hears under 70%, as in a stall, each other gateway asks every signer for it twice a second.
By arithmetic, with five gateways a signer then makes 40 signatures a second, and with 200 signers a gateway checks up to 1,100. Reads with no token on a detour make up to five times as many rounds.
A gateway whose helper is itself on a detour now refuses reads with no token. Gateways that a helper does not know share one round at a time, so a stranger can make those refuse too.
