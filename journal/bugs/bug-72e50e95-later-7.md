# An underpriced first hold stranded later payments

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** A pocket's first hold was lost on its way, and the fee rose. Later payments stayed pending, with no error.
- **Cause:** The check of [clients-16](bug-72e50e95-clients-16.md) priced every open hold as a later one, which costs two reserves less.
- **Fix:** Before it first signs under some settings, a wallet reads the pockets of its open holds that pay less than a first must. It refuses payments behind one that is a first.
- **Tests:** `TestAPaymentBehindAFirstHoldWhoseFeeIsTooLowIsRefusedUntilThatMayBeRaised`, and prices.test.ts.
- **Cost:** One read for each such pocket, also whenever a payment is stuck. If no gateway answers, the wallet signs after 12 s.
