# A founding currency's circulation was unknown for good

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `currencies` exited with 2 if a second currency's issuer had no row.

**Cause.** Gateways deny that account, and nothing proves that an account is absent.

**Fix.** `genesis` gives such an issuer an empty account, whose balance can be proven. Checking a genesis against its rows takes one with that account or without.

**What failed.** Believing the denial while the supply is the genesis's made the script hold. But lying gateways could then count a founding issuer's money as circulating, which `TestMoney` caught. Accounts are in no order, so a proof of absence would be the whole state.

**Test.** `TestAnIssuerWithNoRowIsFoundedWithAnAccount`.

**Cost.** A network that is already founded still gets `unknown`, which is true, and an error that says to pay the issuer once. An earlier release cannot check such a new genesis against its rows.
