# On Bitcoin, a higher `fee_rate` did not free what was stuck

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With seven bids waiting at a low fee, a producer posted no more, even after `fee_rate` was raised. New anchors waited behind the stuck ones, and Bitcoin Core would take only 25.

**The cause.** Each operation spent the change of the last, and no transaction could be replaced.

**The fix.** Every transaction now allows replacement. If one of its kind is waiting at less than the present rate, a new operation replaces that whole chain. So the stuck bids never burn their coins.

**The test.** `TestAHigherFeeRateReplacesWhatIsStuck`, against btcd.

**What it cost.** The replacement pays as much as all that it replaces would have. With a single coin, a bid also takes the place of waiting anchors, or an anchor that of waiting bids, once.
Transactions that an earlier version sent cannot be replaced.

**A flaw of that fix.** btcd lets any number wait, but replaces at most 100. After about 25 base intervals, a higher `fee_rate` therefore had every anchor refused.
A wallet now lets no more than 100 of its transactions wait. The test is `TestAHigherFeeRateFreesAnchorsHoweverLongTheyWereStuck`.
