# A guest with no alarm never passed `acknowledge-alarms` after a rival chain

- **Id:** wardens-2. **Found by** a model that tested e266838b and its fixes, and wrote none of the code.
- **How it showed:** The command demanded `set-aside` however often that had run, and `set-aside` named blocks that it had not moved.
- **Cause:** Since 2aef5dfa both took the bucket's top with the keeper's objects in it, though a guest moves only its own.
- **Fix:** `ownTop` gives both the top of the guest's own folder. A guest that knows a rival still judges the keeper's blocks too, since it can tell the winner. One that knows none cannot, and leaves them to the keeper's operator.
- **Test:** `TestAGuestThatKnowsNoRivalAnswersOnlyForItsOwnBlocks`.
- **Left open:** A guest that has written nothing has no folder, so it passes for a keeper. The command has no chain to tell it who was ever listed.
