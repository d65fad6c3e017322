# After an upgrade, a second payment passed for a killed `send`'s retry

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A `send` of 72e50e95 with no `--ref` was killed after it had paid. A later, equal one exited with 0, and paid nothing.
- **Cause:** The fix of [shops-4](bug-72e50e95-shops-4.md) goes by a note that earlier releases did not write, and with none it asked nothing.
- **Fix:** A missing note counts as a damaged one. If that payment was made, the command asks which is meant.
- **Test:** `secondAfterAnUpgrade`, in `TestAFirmsCommands`.
- **Cost:** A true retry of such a payment needs the `--ref` that the error gives.
