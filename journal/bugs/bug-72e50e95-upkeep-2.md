# Final receipts stopped verifying after the base role's clock was ahead

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** The clock was a day ahead for 5 s. A receipt that became final afterwards did not verify once its signers had retired.

**Cause.** The simulator dated no block before its parent, so one date held all later ones ahead. Wallets compare those with the date of the retirement.

**Fix.** Dates come back after a leap: when the blocks that are dated ahead all fit in the time since the block before them. Dropping the floor altogether was not chosen, since a clock that is behind would then let retired keys forge a final receipt. A bound on each step would do the same after an outage.

**Test.** `TestDatesComeBackAfterAClockThatWasAheadAndNeverFollowOneThatIsBehind`.

**Cost.** A clock that is set back into the last gap between blocks passes for a leap. A receipt whose six base blocks include a misdated one may still have to be fetched again.

**A second look,** by a model that tried to break this fix. Dates stay ahead after two leaps, or one that lasted longer than its size. That is open. Any earlier gap could be taken for the leap, but then an old outage would excuse a clock that is behind, and so a forged receipt.

**Why no rule of the base role can close it.** Take the readings 0, one day, two days, one minute. Either the clock leapt twice and is now right, or the role was down twice for a day and its clock is now behind. The first needs the date one minute, and in the second that date lets retired keys forge. A monotonic clock does not span restarts. So the role keeps the late date, whose cost is only a receipt that must be fetched again. `TestDatesComeBackAfterTwoLeapsOfTheClock` is expected to fail. The cure is the one that [chain-5](bug-72e50e95-chain-5.md) needs: lists of signers that place each switch on the base chain, so that wallets compare no dates.

**Under rule version 4** the dates do no such harm. [Trust in retired keys now goes by base heights](../signed-status.md).
