# A payment that was open at the switch to rule version 2 stranded its wallet

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** Its receiver had become another currency's address, and every later payment stayed pending.
- **Cause:** That of [clients-3](bug-72e50e95-clients-3.md).
- **Fix:** The same, once the new rules are proven.
- **Test:** `TestATransferThatItsReceiverCannotTakeIsCancelledOnceOthersWait`.
- **Cost:** A fee for each such payment.
