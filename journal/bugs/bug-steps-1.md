# The halves of a refused batch raced for the funds

steps-1. Found by a model that tested the fix and wrote none of it.

**How it showed.** One Go replica was given two orders, of two thirds of the balance each, in one call. About every other time it paid the later, and rejected the earlier for good. e266838b does so too.

**Cause.** The halves of a refused batch ran at once. A refusal also counted as the batch's judgement, so the next batch raced them both. TypeScript had the same code, and more luck.

**Fix.** The second half, and then the next batch, start once each order before them has been signed, or refused by itself. Waiting for openers, closes and outcomes still goes on side by side.

**Not chosen.** The halves could run at once, with the earlier orders as claims. But claims that add up to more than the balance set every later order aside, and chance then decides their turns.

**Cost.** The wallet's refusals now come one after another, and each takes a new proof. A batch in which all n orders are refused takes up to 2n calls, for which later orders wait, freezes included. A batch that passes costs nothing more.

**Test.** `TestTheEarliestOrdersOfARefusedBatchGetTheFunds`.
