# A rise of the reserve held up all orders for good

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** An order below the new reserve was signed, and no later one was paid.
- **Cause:** That of [clients-3](bug-72e50e95-clients-3.md).
- **Fix:** The same. The order is rejected once another waits behind it.
- **Test:** `TestATransferThatItsReceiverCannotTakeIsCancelledOnceOthersWait`.
- **Cost:** None of its own.
