# Three tests of clients that had got easier

**Found by** a model that read the history of the tests, and wrote none of them.

## Liars hid an account from a client whose honest gateway was busy

- **How it showed:** The test failed by chance with a `Retry-After` of 1 s, and was given 3 s.
- **Cause:** After 4 s the client gave up, even in a round that had skipped the busy gateway.
- **Fix:** Both clients ask it once more after those 4 s. They still heed its `Retry-After`, and so that a liar cannot use that, they wait for none that ends after 8 s.
- **Tests:** `TestABusyGatewayIsAskedOnceMoreBeforeAnAccountIsCalledUnknown`. The old tests have their 1 s again.
- **Cost:** Beside a busy gateway, an unknown account takes up to 6 s longer.

## The requests of a new wallet

- **How it showed:** Drill `shipped-clients` counted 4.5 to 4.8 against a limit of 4.9, and failed once in 35 runs.
- **Cause:** Unlike the shipped stores, the load's kept no checkpoint. Since [clients-1](bug-72e50e95-clients-1.md), a wallet that was opened again therefore fetched a receipt for each earlier payment, and not for the last alone. Three runs had 29 to 43 such requests from about 77 wallets, and 14 from one of them.
- **Fix:** The load's store keeps a checkpoint. The questions about signers are counted apart, and limited to one for each gateway. The limit on reads and posts was once 2.9, when it included that one receipt. It is now 2.6.

## A cursor that was saved beside a liar

This case had been dropped. It is back as `TestACursorThatWasSavedInAGapBesideALiarHidesNothingFromAnHonestGateway`, and hid no bug.
