# A restore under a running replica began a new network's account afresh

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The backup was from before the refounding. The replica made the account again, so no later `Open` asked about carrying over. One ref of 5000 paid 10000.
- **Cause:** Only `Open` asked, while three other statements also add a missing account.
- **Fix:** All four ask, through `quillway_need_account`.
- **Test:** `TestNoStatementOfARunningReplicaBeginsAfreshOnANewNetwork`.
- **Cost:** Only `Open` knows that a network is a devnet, so after such a restore a devnet's replica must be started again.
- **A backup that also lacks the earlier network's last payments** had their refs paid again. `quillway_carry_over` now [refuses the tables](../replicas-after-a-restore.md#a-restore-that-no-chain-can-check) until a person has made them whole. `TestRestoredTablesAreCarriedOverOnlyOnceAPersonHasMadeThemWhole` shows that.
- **A backup from before the first order** passed too, since `Open` asked only about an account with orders or cursors. It now asks about any account of the address. `TestABackupFromBeforeTheFirstOrderIsNoticedOnANewNetwork` shows that.
