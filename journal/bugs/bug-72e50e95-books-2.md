# Restored tables with no transfer were carried over unasked

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The backup had only decided orders. A later wage was paid on both networks.
- **Cause:** With no transfer, only a pending order was taken as a sign of a restore.
- **Fix:** Only a transfer that was saved in these very tables spares the question.
- **Test:** `TestRestoredTablesAreCarriedOverOnlyOnceAPersonHasMadeThemWhole`.
- **Cost:** One more statement for an account that had orders and paid none.
