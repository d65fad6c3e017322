# An empty flag dropped its guard

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `--order ""` signed and paid.
- **Cause:** An empty value counted as a flag that was left out.
- **Fix:** Every command that pays from a key refuses an empty flag, but for `--memo`.
- **Test:** `TestASlipOnTheCommandLineDropsNoGuard`.
- **Cost:** None.
