# An old proof made a wallet pay a fee that had been lowered

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** The least fee fell from 5.00 to 0.01. A liar showed the earlier proof, and each wallet paid 5.00.
- **Cause:** A wallet took its prices from its account's proof, at any age.
- **Fix:** Unless its caller has named a fee or a limit, a wallet pays only a fee that a recent proof has shown it. It forgets that fee once a receipt names other settings. The Python client refuses any old proof.
  The first try demanded a proof from the last minute. That stopped running wallets from signing in an outage, which they are promised to do. So a wallet that stays open can still pay the former fee in the calls that it begins before its next receipt.
  The second try read the account before every payment that has a fee and no limit. That passed `TestAnOpenWalletPaysNoFeeThatHasJustBeenLowered`, but broke `TestAPreparedWalletPaysInOneRequest`, so it was left out. The fee could still fall just after that read.
- **Test:** `TestNoFeeIsPaidThatOnlyAnOldProofAsksFor`, `TestAReceiptUnderOtherSettingsEndsARememberedFee`, and "a proof that is over half a minute old" in accounts.test.ts.
- **Cost:** A device whose clock is 30 s ahead must set a limit on fees.

What was left has [since been fixed](a-remembered-fee-that-was-lowered.md).
