# A signer stopped for want of room after it had been given some

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** A copy of a proposed block met a full disk. The next lock failed with that error, though there was room by then.
- **Cause:** The error of a copy that was made ahead was kept for good.
- **Fix:** A want of room is forgotten, and the lock copies the block anew. Any other failure still stops the node.
- **Test:** `TestACopyAheadThatFoundNoRoomFailsNoLockOnceThereIsRoom`.
- **Cost:** None.
