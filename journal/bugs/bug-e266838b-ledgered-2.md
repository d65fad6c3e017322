# With `allow_stale=true` and no token, old answers had no mark

ledgered-2, found by a model that tested e266838b and wrote none of the code.

**How it showed.** A balance, the currencies and `payable` missed a confirmed block, unmarked. K11 is the same bug.

**Cause.** `allow_stale` counted as a token, to spare a first payment a round trip to the signers.

**Fix.** That clause is deleted. Such a read waits for a round, and is marked if none comes in 1.5 s.

Marking every such answer at once was the other way. But released wallets take a mark for a gateway that has fallen behind, and would have refused every payment to a new account. So they now pay one round trip more on a first payment. This release's wallets send the least token with those reads, which asks in the documented way for what they had: the word of the last 2.5 s.

**Test.** `TestNoRouteDeniesOrPassesOverAConfirmedBlockOnRecentVouching`. It replaces the last part of `TestOnlyAReadWithATokenRestsOnTheLastRound`, which demanded the bug. The mock in `TestATokenFromTheFutureStopsNoPaymentAndNoCredit` refused every token, and now refuses every one but the least. The outside check's `present` is as strict again as it was at first.
