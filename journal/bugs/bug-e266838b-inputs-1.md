# A payment that left just the reserve, and then a close, made every pool spin for good

- **Id:** inputs-1.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** All producers and gateways settled no later block. After 512,000 more payments the gateways refused everybody, and `/readyz` said ok.
- **Cause:** A run counted the close by its own reserve of 0, and was then judged whole by the reserve of its first entry. So `reconcile` counted and cut the close by turns. A run that began with a close was judged with no reserve at all.
- **Fix:** A run is judged by its last entry that is not a close. `reconcile` also gives up on a sender after 16 steps for each entry, until the next block. Entries that wait by ref could loop in the same way just after the reserve fell, and now use one test to count and to keep. See [What a client can make a pool do](../what-clients-cost-a-pool.md).
- **Test:** `TestOnlyTheClosesThatEndARunMaySpendTheReserve`, `TestASenderThatCannotBeReconciledHoldsUpNoBlock` and `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** A transfer of 231 to 234 bytes takes one more allocation.
