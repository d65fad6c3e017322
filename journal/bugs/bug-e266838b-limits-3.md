# A gateway kept up to 8 GB of bulk transfers that had ended unpaid

- **Id:** limits-3.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** 18,000 bulk transfers that expired took a gateway from 61 MiB to 2.8 GiB, for good, and cost their sender nothing.
- **Cause:** The outbox remembered the last 65,536 transfers that blocks had ruled out, whatever their size.
- **Fix:** It also keeps to 64 MiB. Bulk transfers have a queue of their own, or 540 of them would push out all others. A sender's queue is now deep by its weight too, and not by its number of entries.
- **Test:** `TestBulkTransfersThatEndUnpaidAreRememberedByTheirSize` and `TestAQueueOfBulkTransfersIsDeepByItsWeight`.
- **Cost:** After 540 of the largest have been ruled out, a read of an older one by its id says `not_found`. Sending its bytes again still gives the reason.
