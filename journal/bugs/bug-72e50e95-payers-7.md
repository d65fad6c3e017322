# A dry run gave no total for an account with no funds

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It failed with "no gateway knows the account". It failed in an outage too.
- **Cause:** [The fix of commands-14](bug-72e50e95-commands-14.md) caused it, by returning every error of the check of the store.
- **Fix:** An account that no gateway knows has paid nothing, so its plan is shown. If the account cannot be read in 10 s, the count and total are shown, but not what is left to pay.
- **Test:** `dryRunAlone`, in `TestAFirmsCommands`.
- **Cost:** One more read in a dry run.
