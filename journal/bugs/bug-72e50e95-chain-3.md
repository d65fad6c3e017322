# With most signers off the base chain, a gateway took `final` back

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** One gateway and three of four signers lost the base node. 40 s after the other gateway said `final`, this one said `confirmed`, with no mark.

**Cause.** A higher status counted only if over 30% of the weight gave it. The gateway never asked whether its own base node answered.

**Fix.** While that node fails, or has been silent for 7.5 s, one signer's higher status is enough for `behind`, and ends streams. The gateway stays ready, and confirms new payments, or one liar could stop all payments whenever the base chain is down.

**That fix was too narrow.** It named the cases in which to refuse, and a tester found three more: statuses-1, -4 and -6. It also missed a partition that leaves only another gateway with the base chain. The rule now names the one case in which to answer: a quorum and every other listed gateway say that the status cannot have changed (`internal/standing/blind.go`). Gateways already answered such questions, so no frame changed.

**What is left.** An unlisted gateway may be the only node with the base chain. To the others that is a base chain that has stopped for all. Refusing then too would be the simplest rule, but every outage of the base node would take away all new receipts, histories and streams.

**Test.** `TestABlindGatewayGivesAStatusOnlyWhileEverybodySaysThatItStands`, `TestOneSignersStatusesCountOnlyAtAGatewayThatCannotLookForItself`, `TestAGatewayWithNoBaseNodeGivesNoStatusThatMayHaveRisenElsewhere`, `TestOneLiarHoldsUpNoNewPaymentWhileTheBaseNodeIsDown`.

**Cost.** While a gateway's base node is down, one liar, or one listed gateway that is down, can make it refuse statuses below `final`, for transfers that are sent again too.

**Under rule version 4** none of this applies. [Statuses now come from the signed chain](../signed-status.md).
