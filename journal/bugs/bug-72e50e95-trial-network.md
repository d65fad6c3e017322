# Setting a trial network aside paid the real one's refs again

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A wallet had been on both. After a refounding the stop named only the trial, and advised `--separate-network`.
- **Cause:** That flag set every other network aside.
- **Fix:** It takes the ids of networks, and the errors give them. With no id it counts only if the wallet has been on just one other.
- **Test:** `TestSettingATrialNetworkAsideHidesNoOther`.
- **Cost:** A wallet that has been on several other networks must name each trial.
