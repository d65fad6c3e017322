# A statement's totals and a transfer's expiry were shown wrong when they were very large

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** An account received and sent 4 × 10^18 five times, and the last line of its text statement had totals that had wrapped past 2^64. Each row and both balances were right.
The explorer showed a `valid_until` of 2^64 - 1 as 18,446,744,073,709,551,616.

**Cause.** The totals were summed in 64 bits, though the same money can move any number of times. JavaScript rounds a JSON number above 2^53.

**Fix.** The totals have no limit. The explorer reads the expiry from the signed bytes.

**Test.** `TestAStatementsTotalsMayPassWhatABalanceHolds` and `TestTheLargestExpiryIsShownExactly`.

**Cost.** None.
