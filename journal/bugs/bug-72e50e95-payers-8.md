# Two accounts that started at once both paid one ref

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Nine of ten refs were paid twice.
- **Cause:** The fix of commands-4 read the other stores with no lock, long before the save.
- **Fix:** They are read at the save, under a lock of the whole wallet. To hold that from the first read would let one dead network stop every account. Two siblings: `--separate-refs` also hid the account's own past on other networks, which now takes `--separate-network`; and a stray file such as `._ADDRESS.jsonl` stopped every new ref, and is now passed over.
- **Test:** `racingAccounts` in `TestAFirmsCommands`, `TestARefIsNotPaidAgainFromAnotherAccountOrOnAnotherNetwork` and `TestOnlyAStoresDamageStopsANewRef`.
- **Cost:** A payout reads the other stores twice. A wallet's accounts take turns at that read and the save.
