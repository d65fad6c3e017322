# `notify remove` dropped deposits that were made before it

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With `--wait final`, 250 was confirmed to Ana, who was then removed and added again. No webhook ever came.
- **Cause:** Each change of the list was applied before the next block that was read, however old that block was.
- **Fix:** The folder keeps each account's earlier listings with their dates, and a block is judged by the one of its own date. A removal counts a minute late, since the two dates are of different clocks. Heights would be exact, but `notify add` must work with no gateway.
- **Test:** `TestADepositBeforeARemovalIsToldHoweverLateItsBlockIsRead`, and `TestAFolderWithNoPastOpensWholeAndItsCursorIsChecked` for older folders.
- **Cost:** One small record on disk for each change. A removed account's deposits of the next minute wait in the folder.
