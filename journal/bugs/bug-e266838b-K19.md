# Anchors and bids stopped beside a healthy spare Bitcoin node

K19. Found by a model that read the journal of e266838b and wrote none of the code.

**How it showed.** A node that refused only `sendrawtransaction` was never left.

**Cause.** A refusal did not count as a failure, since it is also the usual answer to a bad or repeated transaction.

**Fix.** A new transaction that the node refuses is offered to the spares, and the first that takes it is used from then on. If none does, the transaction was at fault, and nothing changes. A send that gets no reply counts the second time in a row.

**Test.** `TestAProducerLeavesANodeThatTakesNoTransactions`.
