# With a saved token, a repeated Send took final back

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** `Send` gave `final`. After a restart with the token, the same ref gave `confirmed`.
- **Cause:** Only a transfer at or below the proven height had its status read again, and a restart forgets that height.
- **Fix:** So does one that the gateway calls anchored, and whatever a wallet's store had before the call. `Submit` has no store, so it reads the status of all that it sends.
  The first fix went by the block's date, which a slow clock or a missing token defeated. The token's own height cannot be the bound: it is unproven, and one from the future would hold up a wallet's new payments.
- **Test:** `TestASavedTokenAloneKeepsARepeatedTransferFinal`, and "keeps repeated payments final by a saved token" in client.test.ts. For refs, `TestARefStaysFinalThoughNeitherItsDateNorItsGatewayShowsItsAge` and "keeps a ref final through a restart". For `Submit`, `TestSubmitKeepsFinalThoughNeitherTheDateNorTheGatewayShowsATransfersAge`.
- **Cost:** With a base node, one more request for a repeated payment, and for each block of a `Submit`. If no gateway answers that, the call takes 4 s longer.
- **What is left:** It then says `confirmed`, unless the client has a cache with its final block. To say `pending` would stop new payments whenever the base chain is down.

**Closed under rule version 4.** A proven head at or above the token [says whether the block is final](../signed-status.md). If so, and the client cannot prove it, the payment stays `pending`. A new payment lies above the mark, and never waits. Test: `TestARepeatedPaymentThatSignersCallFinalIsNeverCalledConfirmed`, and `marks.test.ts`.
