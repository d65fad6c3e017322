# A cut ref was paid again by a single send, or from another account

- **Found by** a model that tested the payouts, and wrote none of them.
- **How it showed:** A file paid `inv-1042` as `inv-10`. Then `send --ref inv-1042` paid it again, and so did the whole file with another `--from`.
- **Cause:** The fix of payers-6 was applied only to files, and only with the paying account's list of unended refs.
- **Fix:** A single payment is checked against that list, and the search of the other accounts reads theirs.
- **Test:** `TestACutRefIsNotPaidAgainAloneOrFromAnotherAccount`.
- **Cost:** After a whole file that ended in `inv-1` with no line end, an equal `inv-10` to that receiver stops in these ways too.
