# A link was paid after its memo was cancelled

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-2).
- **How it showed:** `cancel --ref bill-7` said that the name was closed, and the link with that memo was then paid.
- **Cause:** Only payouts and refunds looked for the close of their names.
- **Fix:** `send LINK` does too, with the same function as `refund`. So a link that this machine has not signed waits in an outage.
- **Test:** `TestNothingIsPaidAfterACancellationSucceeds`.
