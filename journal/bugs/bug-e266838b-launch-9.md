# `order sign` passed an exchange with no deadline

- **Found by** a model that tested e266838b and wrote none of the code (launch-9).
- **How it showed:** A quote from `--valid-for 590` was signed, and was confirmed 66 s later, after an outage.
- **Cause:** `CheckTrade` bounded only the height.
- **Fix:** Under rule version 4 both clients also demand a deadline within the exchange's life, and 5 s for clocks that differ, unless the caller names a number of blocks. So an exchange from `--valid-for` now needs `--until`.
- **Test:** `TestCheckTradeRefusesALongOptionAndALegThatPaysItsOwnHome`, and pockets.test.ts.
