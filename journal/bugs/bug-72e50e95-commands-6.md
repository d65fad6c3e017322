# A comma in a memo became a ref

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `Rent, flat 4` got the ref `flat 4`, so next month's rent counted as paid.
- **Cause:** A fourth cell was always a ref.
- **Fix:** With no header, a ref after a memo is refused unless all rows have refs. A ref that may end a memo stops the run if another payout signed it. Every row that was signed outside the payout is named.
- **Test:** `TestTheEndOfAMemoIsNotTakenForAPaidRef`.
- **Cost:** Some files need a header.
