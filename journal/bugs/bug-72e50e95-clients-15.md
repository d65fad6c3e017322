# Send paid a frozen receiver

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** Each wallet paid 5,000 to a frozen account, and heard `confirmed`.
- **Cause:** Only `Prepare` asked, and it remembered the answer for 30 s. A payout only warned.
- **Fix:** The step that checks receivers proves each one in every call, for wallets, orders and exchanges. The commands' own checks are gone, but for that of `order submit`. The Python client checks too.
- **Test:** `TestEveryWayToPayRefusesAFrozenReceiverUnlessTold`, `TestMoney`, `TestThePythonClientRefusesOldProofsAndFrozenReceivers`, and "freezes a stolen account" in money.test.ts.
- **Cost:** In a currency with a freezer, one more request for each receiver, and no payment is signed while reads are refused.
