# A founding currency's circulation was unknown for good

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `currencies` exited with 2 if a second currency's issuer had no row.

**Cause.** Gateways deny that account, and nothing proves that an account is absent.

**Fix.** Given up. Believing the denial while the supply is the genesis's made the script hold. But lying gateways could then count a founding issuer's money as circulating, which `TestMoney` caught. The error now says to pay the issuer once.

**Test.** None fails, since `unknown` is true.

**Cost.** It is open.
