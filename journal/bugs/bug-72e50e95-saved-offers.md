# A node that had lost blocks forgot the change that it had saved

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** In a test, a gateway lost its blocks between a notice and the change that follows it. It caught up, and no longer held the change. Unless another node did, operators had to submit it again.
- **Cause:** Saved changes were checked once, at the start, against a tip of an earlier epoch.
- **Fix:** A saved change of a later epoch is held until the chain gets there, as one that comes ahead of its notice is. It is checked then.
- **Test:** `TestANodeThatHasLostItsBlocksKeepsTheChangeThatItHadSaved`.
- **Cost:** None.
