# A notifier whose syncs took longer than a block fell behind

services-10. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With 50 ms blocks and syncs of 60 ms, its lag grew without end.

**Cause.** It synced once for each block before it read the next.

**Fix.** Blocks are written with no sync, and a second goroutine syncs all that have come, and then lets their webhooks go. Skipping the sync of empty blocks would not have helped a busy account.

**Test.** `TestBlocksAreReadWhileTheDiskSyncsAndNoWebhookLeavesBefore`.
