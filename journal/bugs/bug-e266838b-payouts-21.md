# `send --csv A --csv B` paid only the last file

- **Found by** a model that tested e266838b and wrote none of the code (payouts-21).
- **How it showed:** It exited with 0.
- **Cause:** A flag of one value keeps the last that it is given.
- **Fix:** Every command refuses such a flag with two values. The exceptions lose no input, and scripts override them: `--dir`, `--gateways`, `--genesis`, `--timeout`, and the flags of the commands for test networks.
- **Test:** `TestASlipOnTheCommandLineDropsNoGuard`.
