# After a killed `send` with no `--ref`, a second payment was not made

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A later, equal `send` with another `--wait` exited with 0, and paid nothing.
- **Cause:** The fix of [commands-19](bug-72e50e95-commands-19.md) noted a run's time and `--wait` only at its end.
- **Fix:** They are noted before it signs, too.
- **Test:** `secondAfterAKill`, in `TestAFirmsCommands`.
- **Cost:** One more synced file for each such run.
