# Two payouts that were joined in one file paid one again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The file had the name of one, and the other's rows were paid a second time.
- **Cause:** A given name turned off the comparison with other payouts.
- **Fix:** A payout that has begun stops if it gains a row with the receiver, amount and memo of a payment from outside it. A payout's first file is not compared so, since it looks just like next month's salaries.
- **Test:** `TestTwoPayoutsThatAreJoinedPayNeitherAgain`.
- **Cost:** A forgotten row that equals last month's needs a file of its own, unless both have refs. So does the rest of a month that began with one trial row. Passing payouts that overlap would allow both, but also two months that are joined.
