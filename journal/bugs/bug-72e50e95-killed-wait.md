# After a `send` was killed in its wait, a second payment passed for its retry

- **Found by** a model that read the command-line wallet, and wrote none of it.
- **How it showed:** A `send --wait final` with no `--ref` was confirmed, and killed. Though another payment followed, the same command within the hour paid nothing.
- **Cause:** Only a run that ended noted that its payment was made.
- **Fix:** That is noted before the wait, so the command stops to ask once others have followed. With no payment in between, the very same command within the hour is still a retry, and says so: nothing tells the two apart, and the guide promises that a retry pays nobody twice.
- **Test:** `secondAfterAKilledWait`, in `TestAFirmsCommands`.
- **Cost:** One more synced file before such a wait.
