# `currencies` counted a denied issuer as 0

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** A liar denied the issuer's account, and a billion pesos too many were shown in circulation.
- **Cause:** The command took an unknown account for an empty one.
- **Fix:** The figure is unknown, and the exit status 2, if a gateway did not answer or the supply has risen. Otherwise an account that every gateway denies still counts as never paid, as the network's is where there are no fees.
- **Test:** "counts no denied issuer as 0" in `TestMoney`.
- **Cost:** A new issuer's currency is unknown until that issuer is first paid.
