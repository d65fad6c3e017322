# A restore paid an order of an earlier release that was rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The dump had the order as pending, and replicas paid it unasked.
- **Cause:** The upgrade gave old orders an empty `origin`, which matched any.
- **Fix:** [A row is believed only where it was written](../replicas-after-a-restore.md#telling-a-copy-from-the-original), and an earlier release's row cannot show that. A running payer stops if a restore brings version 2 back.
- **Test:** `TestAnOrderThatWasRejectedAfterABackupOfVersion1IsNotPaidByTheRestore`, `TestAPayerStopsIfARestoreBringsVersion2Back`.
- **Cost:** An order that is unsigned at an upgrade is paid only when it is sent again. `TestTheTablesOfVersion1AreUpgradedWhole` had demanded that it be paid unasked, which is this bug.
