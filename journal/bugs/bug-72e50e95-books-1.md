# A backup's waiting order was paid again on a new network

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The order was paid after the backup. After a refounding and a restore, orders of 5010 had paid 10010.
- **Cause:** `quillway_carry_over` dropped unsigned orders in silence, though a restored one may have been signed since.
- **Fix:** It names each such order, and refuses until a person has decided or deleted it.
- **Test:** `TestRestoredTablesAreCarriedOverOnlyOnceAPersonHasMadeThemWhole`.
- **Cost:** A decision by hand for each order that waited in the backup.
