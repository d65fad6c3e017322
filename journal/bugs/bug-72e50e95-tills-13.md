# A reconcile with two refs swapped had paid orders told as rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Waiting orders of 6000 and 3000 were each named with the other's transfer. Both were then rejected for good, though paid.
- **Cause:** `Reconcile` did not compare a named transfer with the waiting order of that ref.
- **Fix:** It refuses if their terms differ, before it saves anything, in Go and TypeScript.
- **Test:** `TestAWaitingOrderIsReconciledOnlyWithATransferOfItsTerms`.
- **Cost:** A waiting order that truly reuses a lost ref with other terms must be deleted by hand.
