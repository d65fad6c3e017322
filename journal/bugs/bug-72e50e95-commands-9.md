# `keys new nómina` put the key outside the wallet

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** A backup of the wallet lacked the key.
- **Cause:** Any name that was not plain was a path.
- **Fix:** A new key's path must have a slash, or end in `.key`.
- **Test:** `TestASlipOnTheCommandLineDropsNoGuard`.
- **Cost:** None.
