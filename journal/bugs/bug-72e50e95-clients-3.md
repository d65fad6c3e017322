# After a rise of the reserve, a wallet was stranded for good

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** It signed a first payment below the new reserve, and every later payment waited behind it.
- **Cause:** Only an expiry freed a nonce.
- **Fix:** When a wallet is stuck, it cancels each transfer that its receiver cannot take, if later ones wait. It also refuses a hold under rule version 1.
- **Test:** `TestATransferThatItsReceiverCannotTakeIsCancelledOnceOthersWait`.
- **Cost:** A fee for each. Nothing can prove an account unopened, so if every gateway that answers lies, a sound payment below the reserve is cancelled. It is then truly `rejected`.
