# A wallet that was restored on a refounded network paid the old one's refs again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The backup was from before the old network's last payment. Nothing stopped that ref.
- **Cause:** Only nonces show that a record is behind, and they begin again.
- **Fix:** An account that has a record on another network stops before its first ref here, and names the last ref of that record. A person compares it with their books, and adds `--record-checked` once.
  Carrying the last nonces over would need no person, but changes the genesis's format. A backup from before the account's first payment has no record at all, and still looks like a new wallet. Nothing in a genesis says that it goes on from another, so to ask then would stop every new wallet on every network. A new format could tell, so that case is an open bug: `TestAWalletWithNoRecordPaysNoRefAgainOnARefoundedNetwork` and, for replicas, `TestABackupFromBeforeTheFirstOpenIsNoticedOnANewNetwork` are expected to fail.
- **Test:** `TestNothingIsPaidAgainUnaskedOnARefoundedNetwork`.
- **Cost:** One stop for each such account, even if it was never restored, or the other network was a trial.
