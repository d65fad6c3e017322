# After `reconcile`, a sorted payout was refused, and the advice paid a row twice

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It said that the bonus had been signed as the salary, and to put it back.
- **Cause:** `reconcile` can name a receiver's second row alone, and `Recognise` stopped at the first number that was not signed.
- **Fix:** It goes by all the payout's signed refs, so stores that have such gaps work too. The advice says that the changed row may be on another line.
- **Test:** `TestASortedPayoutGoesOnThoughOnlyAReceiversSecondRowIsPaid`.
- **Cost:** None.
