# Two accounts that started at once both paid a file's two copies

- **Found by** a model that tested the payouts, and wrote none of them.
- **How it showed:** With no `--ref`, `pay.csv` and `pay (1).csv` were started together from two accounts of one wallet. Both were paid.
- **Cause:** Under the wallet's lock, only the search for equal refs was repeated. The copies' rows have different refs.
- **Fix:** The whole comparison is repeated there, with what the other accounts have signed by then.
- **Test:** `TestOfTwoAccountsThatHaveReadCopiesOfAFileOnlyOnePays`.
- **Cost:** One more comparison for each save, if another account has paid any of the receivers.
