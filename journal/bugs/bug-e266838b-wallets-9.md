# One lying gateway had every fee of a payout paid twice

- **Found by** a model that tested e266838b and wrote none of the code (wallets-9).
- **How it showed:** It said that a bulk transfer's ref was used, and posted the transfer once its rows had been paid singly.
- **Cause:** The wallet gave the bulk transfer up on a gateway's word, and nothing ended it.
- **Fix:** Whatever replaces a bulk transfer has its ref, until a receipt shows that ref used. That also covers a false 413, and a row that is cancelled. A sender that gives a bulk transfer up moves to its next gateway. See [Retries, closes and deadlines](../retries-closes-and-deadlines.md).
- **Test:** `TestABulkThatWasGivenUpCostsNoFeeWhenItIsPostedLater`, `TestCancellingOneRowDoesNotHaveTheOthersFeesPaidTwice`, and retries.test.ts.
- **Cost:** A bulk transfer that must be cut up takes one block more.
