# Each restart of a stream cost every node a block's worth of memory

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** After a block that changed 4,096 accounts, the drafts for 1,000 restarts allocated 469 MB. A restart is one byte.
- **Cause:** Each new draft reserved as much room as the last block had needed.
- **Fix:** Only a stream's first draft does.
- **Test:** `TestRestartsCostNoRoomForAWholeBlockEach`.
- **Cost:** After an honest restart, the draft grows as it is filled.
