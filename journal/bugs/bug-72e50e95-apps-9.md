# After a refounding, `notify` passed over deposits on both networks

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** It said only to choose another folder. The old one's unread blocks went unnoticed (apps-7), and the new one began after a deposit (apps-9): 177 of 5177 was told.
- **Cause:** A folder could not follow its accounts to a new network, and a new folder begins when its accounts are added.
- **Fix:** The refusal names the first unread block. `--carry-over` then moves the folder to the new network's block 1, with its accounts and waiting webhooks. To move unasked would lose the cursor whenever a notifier met a test network.
- **Test:** `TestAFolderIsCarriedToANewNetworkWithItsAccountsAndWhatWaits`.
- **Cost:** Deposits in the unread blocks must be credited by hand, since the new chain has only their sum.
