# `notify --from` above the tip hid later deposits

- **Found by** a model that followed up leads, and wrote none of the code.
- **How it showed:** After `--from 1000000` no deposit was told, even in a later run with no flag.
- **Cause:** Any new value moved the cursor, and was saved.
- **Fix:** A cursor that has yet to pass a block is checked against the tip at each start, which also catches one that an earlier release saved. The log says where the cursor was.
- **Test:** `TestAFromBeyondTheNewestBlockIsRefusedAndMovesNothing`.
- **Cost:** A start that moves the cursor forward needs a gateway.
