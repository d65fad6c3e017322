# A signer that came back by a snapshot dropped older blocks that would fill a hole

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A signer had blocks 1 to 40, skipped to 128, and deleted block 5 while a gateway's hole was waiting for it.

**Cause.** It asked the gateways only about the blocks after the snapshot, and deleted everything below their answer.

**Fix.** It asks from the oldest body on its disk. A gateway reads back, by turns, its newest unread segment and one that a signer is waiting for.

**Tests.** `TestASignerThatSkippedBlocksKeepsTheOlderOnesThatWouldFillAHole`, `TestASignerThatWasLongAwayDoesNotWaitForAllThatWasArchivedSince`.

**Cost.** A signer that was long away prunes nothing until the gateways have read its old blocks back: about half a minute for each 64, if they have restarted since.
