# After a restore, `Cancel` called a paid order `rejected`

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A lost transfer had paid the invoice. `Send` said `pending`, but `Cancel` said `rejected`.
- **Cause:** `Cancel` did not check the store before it reported a rejection.
- **Fix:** It withholds a rejection as `Send` does.
- **Test:** `TestCancelCallsNoOrderRejectedThatAMissingTransferMayHavePaid`.
- **Cost:** One more request.
