# With most signers off the base chain, a gateway took `final` back

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** One gateway and three of four signers lost the base node. 40 s after the other gateway said `final`, this one said `confirmed`, with no mark.

**Cause.** A higher status counted only if over 30% of the weight gave it. The gateway never asked whether its own base node answered.

**Fix.** While that node fails, or has been silent for 7.5 s, one signer's higher status is enough for `behind`, and ends streams. The gateway stays ready, and confirms new payments, or one liar could stop all payments whenever the base chain is down.

**What is left.** If no signer that the gateway hears has the base chain, it cannot tell that from a base chain that has stopped for all. To refuse then would take every receipt away in each outage of the base node. Asking the other gateways would narrow this, and was not tried.

**Test.** `TestOneSignersStatusesCountOnlyAtAGatewayThatCannotLookForItself`, `TestAGatewayWithNoBaseNodeGivesNoStatusThatMayHaveRisenElsewhere`, `TestOneLiarHoldsUpNoNewPaymentWhileTheBaseNodeIsDown`.

**Cost.** While a gateway's base node is down, one lying signer can make it refuse statuses below `final`, for transfers that are sent again too.
