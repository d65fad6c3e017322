# An order that waited for its opener or its signer lost its funds to a later one

Found by a model that read the fix of [queues-2](bug-e266838b-queues-2.md).

**How it showed.** The signer failed for an order of six tenths of the balance. A later one of the same size was paid, and the first was then rejected.

**Cause.** Only orders that the queue held back had claims. These are held back by the payer, after the wallet has refused or failed.

**Fix.** The payer notes a claim before it lets the next order be judged, unless the failure is a verdict that no waiting can change.

**Cost.** An order that a signer keeps failing holds its funds until it is cancelled or expires. Later orders that need those stay pending.

**Test.** `TestAnOrderThatWaitsForItsSignerOrItsOpenerKeepsItsFunds`, in both languages.
