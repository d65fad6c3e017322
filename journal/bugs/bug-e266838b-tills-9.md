# A link whose bill was a number stopped later payouts to that shop

- **Found by** a model that tested e266838b and wrote none of the code (tills-9).
- **How it showed:** The account's first payout was refused, since it "may repeat a payment of the payout "link"".
- **Cause:** `link/ADDRESS/1` has the form of a numbered row.
- **Fix:** A ref that ends in its own transfer's memo is a link's. No new payout with numbered rows may be named `link`.
- **Test:** `TestALinkWhoseBillIsANumberIsNoRowOfAPayout`.
