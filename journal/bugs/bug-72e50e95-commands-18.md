# A `freeze` that waited kept out every other freeze

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** During `--wait final`, the next failed with "another process is paying from this account".
- **Cause:** The store's lock was held to the end. And a list's second currency was not sent until its first was final.
- **Fix:** The store is closed once the transfers are decided, in `send` too. All currencies are sent at once.
  A `send` with no `--ref` holds a lock of its own order instead, or an equal order would pass for its retry.
- **Test:** `besideAWait`, in `TestAFirmsCommands`, and `TestASendWithNoRefKeepsNoOtherOutWhileItWaits`.
- **Cost:** None.
