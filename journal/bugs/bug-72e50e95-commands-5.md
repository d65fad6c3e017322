# `USD 1,200.00` was paid as one dollar

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** The row paid 1.00, with the memo 200.00.
- **Cause:** The patterns for a cut amount began with a digit, and knew only two decimals.
- **Fix:** Any bare comma between an amount's digits and a short number is a doubt, whatever unit stands around them.
- **Test:** `TestAnAmountInDoubtIsPaidOnlyWithItsTotal`.
- **Cost:** A memo that begins with a short number, after an amount with no fraction, needs quotes or a total.
