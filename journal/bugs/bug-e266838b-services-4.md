# An order was rejected for want of funds after they had come

services-4. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The account had less than a fee. The top-up paid for the close that had been waiting.

**Cause.** A close was signed whether or not it could be paid, and the order was never judged again.

**Fix.** An order is closed for the ledger's state only if it is refused between two proofs that the close need not wait. Otherwise it is set aside. Both packages' lists of refusals are deleted. See [the design](../replicas-reject-and-wait.md).

**Test.** `TestAnOrderIsPaidOnceAPassingObstacleHasGone`.
