# An order that was held back lost its funds to a later one

queues-2. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** One call had an unfreeze of X, a payment to X and a payment to Y, with funds for only one payment. Y was paid, and X's order was rejected. e266838b, which held nothing back, pays X.

**Cause.** The queue passed over the held-back row, so the wallet never counted its amount.

**Fix.** Payers now read held-back rows too, and keep each one's amount as a claim until the wallet has signed it or it is decided. The wallet is told the claims before each batch, and counts them as funds in use. A claim that the balance does not cover holds nothing, and a freeze heeds none.

**Not chosen.** To hold all later orders back would let one admission that a signer holds up stop the whole queue. To ask the database for the held-back sum leaves a gap between the end of the hold and the payer's next reading, in which the later order's retry wins.

**Cost.** A payer keeps the ref and amount of each held-back order, and reads those rows at each pass from the queue's start. Replicas of e266838b know no claims.

**Tests.** `TestAnOrderThatIsHeldBackKeepsItsFundsAndHoldsUpNoOrderThatLeavesThem`, `TestAHeldBackOrderThatIsDecidedElsewhereLeavesItsFunds`.
