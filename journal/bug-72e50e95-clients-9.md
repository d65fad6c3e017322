# With a saved token, a repeated Send took final back

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** `Send` gave `final`. After a restart with the token, the same ref gave `confirmed`.
- **Cause:** Only a transfer at or below the proven height had its status read again, and a restart forgets that height.
- **Fix:** So does one whose block is dated before the call, or that the gateway calls anchored. The token's own height cannot be the bound: it is unproven, and one from the future would have every new payment ask for a receipt.
  A wallet also reads again whatever its store had before the call, so a ref depends on no clock. `Submit` has no store: there, a gateway that has not seen the anchor, together with a clock that is behind by more than the payment's age or with no token, can still lower a status.
- **Test:** `TestASavedTokenAloneKeepsARepeatedTransferFinal`, and "keeps repeated payments final by a saved token" in client.test.ts. For refs, `TestARefStaysFinalThoughNeitherItsDateNorItsGatewayShowsItsAge` and "keeps a ref final through a restart".
- **Cost:** One more request for a repeated payment.
