# With no `--ref`, a second payment was not made

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `send --wait final` timed out, and showed "confirmed". A later, equal `send` exited with 0 and paid nothing.
- **Cause:** The invented ref was kept with no end.
- **Fix:** A run that gives up notes how it ended. The next follows it if that payment is still not made, or if it has the same `--wait`, comes within an hour, and no other payment has followed one that was shown as paid. Any other stops, and gives the `--ref` that follows the first. To stop always would break loops that retry, as the help tells them to. Likewise `status` no longer calls a rejected transfer's order safe to pay, since it knows no store.
- **Test:** `secondOrRetry` and `rejectedStatus` in `TestAFirmsCommands`, and `TestTheSameCommandOnAnotherDayIsNoSureRetry`.
- **Cost:** A late retry needs `--ref`. After a run of an earlier release, which noted nothing, the same command is still a retry. A killed run became [shops-4](bug-72e50e95-shops-4.md).
