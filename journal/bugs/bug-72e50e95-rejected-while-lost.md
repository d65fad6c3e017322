# After a restore, an order was rejected and then paid

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A dump was loaded during an outage. A new order took the funds, so the backup's order was rejected. Its lost transfer was still pending, and won the nonce.
- **Cause:** No proof shows a pending transfer, so the payer takes an order that its store has not signed for one that cannot be paid.
- **Open, with a fix left to try.** A payer could hold such a rejection back until its open payments are decided, or one that its term has signed is confirmed. A draft of that passed this case in both languages, but has not been run under faults. It does not cover other refusals, such as of a receiver that was frozen meanwhile.
- **Test:** `TestNoOrderIsRejectedForWantOfFundsWhileItsLostTransferCanWin` is expected to fail.
