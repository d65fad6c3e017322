# The Python client's payments never expired where there is a freezer

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Its transfer had no `valid_until`. One that a freeze stopped would be paid at any later unfreeze.
- **Cause:** `pay` gave `sign` no expiry.
- **Fix:** It gives ten minutes of blocks, at the pace in force. A kept transfer that is proven to have expired is forgotten, and that run exits with 1.
- **Test:** `TestThePythonClientsPaymentExpiresOnlyWhereItCouldBeFrozen`.
- **Cost:** None.
