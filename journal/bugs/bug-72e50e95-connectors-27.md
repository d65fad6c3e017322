# On a full disk, `notify` spun and ignored SIGTERM

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** It logged hundreds of errors a second at a start.
- **Cause:** Pebble tries a failed flush again for ever, and its `Open` waits for one.
- **Fix:** A failure in Pebble's background ends the process, as a failed write does.
- **Test:** `TestAStartOnAFullDiskEndsWithOneError`.
- **Cost:** A disk that is full for a moment needs a restart of the notifier.
