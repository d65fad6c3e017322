# A busy gateway never sent again a transfer that its sponsor or producer had dropped

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A sponsor that was a block behind found a transfer unfunded, and acknowledged it all the same. It stayed `pending` through 15 blocks with room.

**Cause.** A gateway sent overdue transfers again only if it had nothing else to send. Above the promised rate it always has.

**Fix.** If there is still something to send, one batch of the oldest overdue transfers goes again first.

**Test.** `TestWhatASponsorDroppedIsSentAgainByABusyGateway`.

**Cost.** At most one more batch of each class in two blocks.
