# Replicas confirmed an unfreeze after the freeze that followed it

services-1. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Producers paused while both orders were pending. Both were confirmed in one block, in the wrong order, and the account spent.

**Cause.** Replicas signed every pending order at once, and the ledger takes transfers with refs in any order.

**Fix.** `quillway_pending` holds an order back while an earlier freeze, unfreeze or admission of its receiver or payee is pending. See [the design](../replicas-reject-and-wait.md).

**Test.** `TestTheQueueGivesOneFreezeOrUnfreezeOfAnAccountAtATime`, `TestAnOrderWaitsForTheEarlierAdmissionsOfItsReceiverAndForNoOthers`.
