# With an unnamed currency, a dry run in an outage showed no total

- **Found by** a model that tested the payouts, and wrote none of them.
- **How it showed:** With the gateways paused, the dry run waited out `--timeout` and failed.
- **Cause:** It first asked whether the currency had been named since, with no limit, and took no answer as a failure. The fix of payers-7 came after that step.
- **Fix:** A dry run waits 10 s for the currencies. It then shows the count, and the total in the smallest unit.
- **Test:** `TestADryRunInAnOutageTotalsAnUnnamedCurrency`.
- **Cost:** A dry run in a currency that the wallet has never seen fails after those 10 s.
