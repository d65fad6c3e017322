# A payment was rejected because of a freeze that was ordered after it

queues-1. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** A payment and then a freeze of its receiver waited while the paying account was empty. After a top-up the freeze went first, about one time in three.

**Cause.** Orders that are set aside took turns in a ring, so the moment of the top-up chose the first. It also chose which of two payments got the funds.

**Fix.** An order that can be neither paid nor closed leaves its turn to the earliest such order. Once one passes, the rest are tried in the queue's order. Orders that the signer fails keep their own turns, so none starves the others.

**Not chosen.** A freeze could wait for all earlier payments to its account. But one that a signer holds for review would then keep the account from being frozen. So a freeze [can still overtake](../../docs/known-issues/cannot-prevent/queues-1.md) in other ways.

**Test.** `TestOrdersThatWaitForATopUpAreJudgedInTheirOrder`.
