# On a slow clock, `Incoming` took a good cursor for another network's

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** With a clock that was an hour slow, a gateway that lagged, and a cursor of an earlier release, it ended with `ErrOtherChain`.
- **Cause:** The fix of [the foreign cursor](bug-72e50e95-foreign-cursor.md) judged by the clock whether a block was newer than the call.
- **Fix:** The block must also be a minute newer than the first one that the call saw. Both dates are the chain's.
- **Test:** `TestASlowClockAndAGatewayThatLagsMakeNoCursorForeign`, and "a cursor with no chain id" in accounts.test.ts. That replaces a case in cursor.test.ts, which had used a slow clock to get the error.
- **Cost:** None. A gateway that replays over a minute of old blocks to such a machine can still cause the error, which credits nothing wrongly.
