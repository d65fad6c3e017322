# An address that was added during an upgrade was lost at the restart

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The new `notify add` gave a bare address to a running notifier of 72e50e95. After the restart its deposits had no webhooks.
- **Cause:** The fixes of [shops-6](bug-72e50e95-shops-6.md) and [shops-10](bug-72e50e95-shops-10.md) mark rows by their keys. That release saves the keys as they come, and no start read them.
- **Fix:** A start applies such rows, and deletes them. A removal deletes them too, so that they bring no account back.
- **Test:** `TestWhatAnOlderNotifierStoredUnreadIsAppliedOnce`.
- **Cost:** A removal's file is three times as large. The older notifier keeps only an account's last `--same-holder` row, and not its order among plain ones, so the changelog says to restart before mending.
